"""Input: An island's leaps add up to 2,000 million: here by `form --leap`, as for a second rebuilding; one restore of a backup that is
220 days old does the same. It is backed up. A zone is then added, and updated five times. The island is restored from that backup,
and the zone is added again from its file.
Fault: The zone gets the same first serial as before, so clients see its serial go back, and serials are used again for other contents.
`zone add` says that it has raised the serial. This holds for every later restore of that island.
Right: The zone's serial is newer than the last that was shown, or `zone add` refuses.
Promise: R11 (a zone added after a restore leaps once too), A3, A4, B12. The leap of 100 million is not outrun, as in K23.
Cause: Endings.numbering caps the sum of all the island's leaps at Serials.MAX_LEAP, so past that a restore adds nothing.
--control forms with --rebuilt, which leaps by 1,000 million. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *

init("earth", 1, EARTH, {"earth.": ""})
must(
    f"{II} form earth/earth-1.toml {'--rebuilt' if '--control' in sys.argv else '--leap 2000000000'} > /dev/null"
)
node = start_and_resume("earth", EARTH)
assert node.up and wait(lambda: "Island earth" in order("status"))
order("backup earth.backup")
open("shop.zone", "w").write(HEAD.format("shop.earth.", 1))
print(order("zone add shop.zone"))
for i in range(5):
    order(f"update --zone shop.earth. --add 'h{i}.shop.earth. 300 IN A 10.0.0.1'")
before = serial(EARTH, "shop.earth.")
assert isinstance(before, int)
node.kill(), node.wait()
must(f"{II} restore earth.backup earth/earth-1.toml --replace > /dev/null")
assert start_and_resume("earth", EARTH).up and wait(lambda: "Island earth" in order("status"))
print(order("zone add shop.zone"))
after = serial(EARTH, "shop.earth.")
verdict(
    not isinstance(after, int) or 0 < (after - before) % 2**32 < 2**31,
    f"shop.earth. showed serial {before} before the restore, and {after} after it",
)
