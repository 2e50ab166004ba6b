"""Input: One user on one machine edits a read-only export and loads it twice as current/earth.zone. `current` is a symbolic link that each deployment
  points at a new folder. The second edit gives a new address to the host that the first added.
Fault: (minor, safe) The second load is refused as a copy, and the message does not say that the path is why.
Right: It is taken, as before: it counts as the same file "if the same user loads it from the same path on the same machine" (administration.md).
Promise: O19. Caused by 6fc90de2.
Cause: ZoneCommands.fileName hashes toRealPath; the manual does not say that links are followed.
With --control the link stays. Run from the root of a checkout. Exits 1 while the fault is there."""
from rig import *

one()
export = order("zone export earth.")
for number in (2, 3):
    folder = "release" + ("" if "--control" in sys.argv else str(number))
    must(f"mkdir -p {folder}; ln -sfn {folder} current; rm -f current/earth.zone")
    text = re.sub(r"(\sSOA\s+\S+\s+\S+\s+)\d+", rf"\g<1>{number}", export)
    open("current/earth.zone", "w").write(f"{text}\nwww.earth. 60 IN A 10.0.0.{number}\n")
    must("chmod a-w current/earth.zone")
    print(order("zone load current/earth.zone"))
verdict(serial(EARTH, "earth.") == 3, f"the serial is {serial(EARTH, 'earth.')}")
