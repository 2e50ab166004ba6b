"""Input: Earth runs, and Mars holds its zone. To try its backup, Earth's operator restores it on a spare machine, from a copy of the
site's folder with another address, starts that for 15 s, and stops it. Earth's own gateway is never touched.
Fault: The spare greets Mars, which then writes to Earth under the later epoch. Earth takes that as proof that it was formed again by
mistake, raises `formed-again`, and withholds all its own zones: its local names miss and take no updates, until an operator acts.
Its state is whole, and its serials are the latest that any of its clients saw.
Right: Earth goes on answering its own names and taking updates. (It may raise `old-epoch`.)
Promise: A6 and B15 (local names need no link), R8 (only an island that was formed again holds its zones back). The runbook
warns of "a second island of the same name", but not that the first one stops.
Cause: StreamState.receive calls announceEarlierEpoch for a later epoch as for an earlier one, and Sessions.knewEarlierEpoch holds
back any island that has never been restored (firstLife), however long it has been in touch with that neighbour.
--control gives the spare no working neighbour. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *

SPARE = "127.0.9.1"
two({"earth.": "www A 10.0.0.1\n"}, {"mars.": ""}, delay=0.05)
order("subscribe earth.", "mars", MARS)
order("update --zone earth. --add 'a.earth. 300 IN A 10.0.0.1'")
assert wait(lambda: serial(MARS, "earth.") == 2)
order("backup earth.backup")

config = re.sub(
    r"(?m)^data = .*",
    f'data = "{D}/spare"',
    open("earth/earth-1.toml").read().replace(EARTH, SPARE),
)
open("earth/spare.toml", "w").write(
    config.replace(MARS, "127.0.9.2") if "--control" in sys.argv else config
)
must(f"{II} restore earth.backup earth/spare.toml > /dev/null")
spare = start_and_resume("earth", SPARE, "earth/spare.toml")
assert wait(lambda: isinstance(serial(SPARE, "earth."), int)), sh("tail earth.log")
time.sleep(15)
spare.kill(), spare.wait()


def rcode():
    return dns.rcode.to_text(ask(EARTH, "www.earth.").rcode())


began = time.monotonic()
if wait(lambda: rcode() != "NOERROR", 90):
    print(f"Earth stops answering {time.monotonic() - began:.0f} s after the drill")
    time.sleep(10)
print(order("status"))
print(order("update --zone earth. --add 'b.earth. 300 IN A 10.0.0.1'"))
verdict(
    rcode() == "NOERROR" and serial(EARTH, "earth.") == 3,
    f"after the drill, Earth's own name gives {rcode()} at Earth",
)
