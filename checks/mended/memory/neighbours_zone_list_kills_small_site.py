"""Input: Earth has 100,000 small zones, a tenth of the limit. A ship with a gateway of 256 MiB and one name subscribes only to earth., of two names. Nobody looks up any other name
of Earth's. With --512 the ship has the 512 MiB of sizing.md, and Earth 1,000,000 zones (about ten minutes, and 4 GB).
Fault: The ship's gateway runs out of heap as it takes Earth's zone list, and ends. Started again, as its service would, it ends again, so its hosts lose their local names too.
Right: The ship goes on answering its own names. It takes the list, or refuses it with an alarm.
Cause (by reading): every subscriber is sent the origin's whole zone list, whatever it subscribes to. `BulletinReceiver` decodes it whole (`ToldList`), and keeps
each listing, and what it makes for each listed zone, on the heap. Nothing weighs it first, and the stored list is taken up again at each start.
With --control Earth has 20,000 zones.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from size_rig import *

LARGE = "--512" in sys.argv
edit = many_zones(20_000 if CONTROL else 999_999 if LARGE else 100_000)
cut()
(earth,), (ship,) = islands(
    [("earth", "ship")],
    edit=edit,
    earth=(1, 14000 if LARGE else 4096, {"earth.": ""}, ""),
    ship=(1, 512 if LARGE else 256, {"ship.": ""}, "--replicate earth."),
)
mend()
deaths = 0
while deaths < 4 and wait(lambda: not ship.runs(), 150):
    deaths += 1
    say("the ship's gateway has ended:", ship.log(1))
    ship.start()
right = not deaths and wait(lambda: ask(ship.ip, "ns.ship.", timeout=1).answer, 10)
verdict(
    right,
    f"the ship's gateway ended {deaths} times"
    + (
        f"; it has earth. at {serial(ship.ip, 'earth.')}, and had {ship.peak()} MiB at most"
        if deaths < 4
        else ""
    ),
)
