"""Input: A federation has a plan that ends, as every ION or HDTN plan does. Mars is backed up. Earth publishes a longer plan in good
time, and Mars learns it. After the first plan's end, Mars is restored from that backup.
Fault: Mars's plan has run out, so it sends nothing, not even the news of its restore. Earth goes on sending it data, but never the plan,
which it remembers Mars confirming. So every Earth name misses at Mars, and its tickets stay pending, until the plan is changed again
or is given to Mars by hand.
Right: Mars learns the plan, and serves Earth's zone within 90 s, on a link of 0.05 s.
Promise: O5 (a new plan reaches every party, even one whose plan has run out), B17; docs/reference/contact-plans.md ("It learns a new
plan from the first contact that the plan gives a neighbour with it").
Cause: Gossip.due offers statements only to neighbours whose `confirmed` is behind, and only a notice from Mars would reset that.
--control takes the backup after the new plan has come. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *


def date(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def plan(end):
    return f'\n[[contacts]]\nfrom="earth"\nto="mars"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend={date(end)}\nbits_per_s=2000000\ndelay_s=0.05\n'


init("earth", 1, EARTH, {"earth.": ""}, f"--neighbour mars={MARS}:4556")
init("mars", 4, MARS, {"mars.": ""}, f"--neighbour earth={EARTH}:4556 --replicate earth.")
end = time.time() + 35
for name in ("earth", "mars"):
    open(f"{name}/federation.toml", "w").write(
        open("earth/party.toml").read() + open("mars/party.toml").read() + plan(end)
    )
    form(name)
earth, mars = start("earth", EARTH), start("mars", MARS)
assert wait(lambda: serial(MARS, "earth.") == 1), sh("tail earth.log mars.log")
order("backup mars.backup", "mars", MARS)
open("longer.toml", "w").write(plan(end + 30 * 86400))
print(order("plan replace longer.toml"))
time.sleep(max(0, end + 2 - time.time()))
order("update --zone earth. --add 'a.earth. 300 IN A 10.0.0.1'")
assert wait(lambda: serial(MARS, "earth.") == 2), "no update arrives under the new plan"
if "--control" in sys.argv:
    order("backup mars.backup", "mars", MARS)

mars.kill(), mars.wait()
must(f"{II} restore mars.backup mars/mars-1.toml --replace > /dev/null")
assert start_and_resume("mars", MARS).up
order("update --zone earth. --add 'b.earth. 300 IN A 10.0.0.2'")
began = time.monotonic()
arrived = wait(lambda: serial(MARS, "earth.") == 3, 90)
print(order("status"), order("status", "mars", MARS), sep="\n")
verdict(
    arrived,
    f"{time.monotonic() - began:.0f} s after the restore, Mars gives {serial(MARS, 'earth.')} for Earth's zone, which is at serial 3",
)
