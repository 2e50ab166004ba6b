"""Input: A site with 512 MiB subscribes to a zone of 200,000 names, signed with ECDSA and NSEC3. The sizing guide gives that site 200,000 names, and its
sum for this very zone is 300 + 3 x 64 = 492 MiB. The origin then signs the zone again, three times, with `zone load`.
Fault: The site's gateway peaks at well over 512 MiB, so on that machine the kernel would end it.
Right: Its peak resident memory stays under 512 MiB.
Promises: L20; docs/guide/sizing.md.
Cause: A guess. The launcher lets the heap take half of the memory, and the rest does not hold the program and the two or three copies of the table.
The index of a signed zone is on the heap, once for each version, and the guide's sum leaves it out.
--control does not sign the zone again.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

earth, mars = pair(512)
for version in (1,) if CONTROL else (1, 2, 3, 4):
    said = order(
        f"zone {'add' if version == 1 else 'load'} {signed_zone('signed.earth.', 200_000, version)}"
    )
    assert serial(EARTH, "signed.earth.") == version, said[-500:]
    assert wait(lambda: mars.poll() is not None or serial(MARS, "signed.earth.") == version, 120)
    time.sleep(3)
    print("serial", version, "peak", peak(mars))
    if (peak(mars) or 512) >= 512:
        break
verdict(
    (peak(mars) or 512) < 512,
    f"a peak of {peak(mars)} MiB on a machine of 512, at serial {version}",
)
