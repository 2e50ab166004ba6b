"""Input: As kept_copy_denies_merged_names, but the cut ends by `hide`: the public name gate.depot.hq. is added to hq., and depot.hq. is
then hidden. A second site joins with --replicate hq., on a link of 64 kbit/s. No link fails.
Fault: The new site answers NXDOMAIN for gate.depot.hq., which other islands could resolve at all times, until it has caught up.
Right: the name is answered or misses. "Older and hidden ones fold into one at its apex" (docs/design/feeds.md).
Promises: A8, B1. The fix of kept_copy_denies_merged_names missed it.
Cause: Seaming.beforeListing adds no seam at all for a hidden cut (`!hidden.test(cut)`), though the fold after it would have moved it to the apex.
With --control, the zone is removed instead.
Run from the root of a checkout. Exits 1 while the fault is there."""
from cuts_rig import *
import random

NAME = "gate.depot.hq."
federation({"hq": ({"hq.": "", "depot.hq.": "gate A 192.0.2.7"}, "")})
add_site("first", more="--replicate hq.")
assert wait(lambda: attempt("first", "zone export hq.")[0] == 0), "the first site did not fill"
chance = random.Random(1)
for batch in range(30):
    update(
        "hq",
        "hq.",
        *(f'h{batch}-{each}.hq. 300 IN TXT "{chance.randbytes(60).hex()}"' for each in range(100)),
    )
merged = update("hq", "hq.", f"{NAME} 300 IN A 192.0.2.7")
do("hq", "zone remove depot.hq." if CONTROL else "hide depot.hq.")
assert look("hq", NAME).values == ["192.0.2.7"]
do(
    "hq",
    f"site add shop --out shop --host {address('shop')} --headquarters {IPS['hq']}:4556 --bits-per-s 64000 --delay-s 0.05 --replicate hq.",
)
run("shop")
assert wait(lambda: attempt("shop", "zone export hq.")[0] == 0, 90), "the new site did not fill"
began, denied, last = time.monotonic(), [], None
while time.monotonic() - began < 90:
    seen = look("shop", NAME)
    if repr(seen) != last:
        last = repr(seen)
        print(f"{time.monotonic() - began:5.1f} s: {seen}")
    if seen.kind == "NXDOMAIN":
        denied.append(time.monotonic())
    if seen.serials.get("hq.") == merged:
        break
    time.sleep(0.1)
assert denied or seen.values == ["192.0.2.7"], "the new site did not catch up"
verdict(
    not denied,
    f"the new site denied a name that never ceased to exist {len(denied)} times, for {denied[-1] - denied[0] if denied else 0:.0f} s",
)
