"""Input: shop.earth. is removed at serial 1. Earth is restored with a leap of 2,000 million (a backup of 220 days), and backed up. The zone is
added again, at 2000000002, and is loaded with a serial 300 million higher, which Mars hears. Earth is restored, adds the zone, and hears Mars.
Fault: Earth stays at about 2,100 million, though it has been told that it showed 2,300 million.
Right: It passes the told serial, as it did before 75b7687e.
Promises: B12, A3, A4; runbook, "Serials".
Cause: Restoration notes the ending's serial as what the backup had reached, without the leaps that it owes. RestoredSerials.hadReached
then takes a serial that is 2^31 past it for an old one.
With --control the first leap is 1,000 million. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *


def given(words):
    said = order(words)
    assert "rror" not in said and "interisland:" not in said, said


init("earth", 1, EARTH, {"earth.": "", "shop.earth.": ""}, f"--neighbour mars={MARS}:4556")
init(
    "mars", 4, MARS, {"mars.": ""}, f"--neighbour earth={EARTH}:4556 --replicate earth.,shop.earth."
)
federation = (
    open("earth/party.toml").read()
    + open("mars/party.toml").read()
    + (
        '\n[[contacts]]\nfrom="earth"\nto="mars"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2020-01-02T00:00:00Z\n'
        "every_s=86400\nbits_per_s=2000000\ndelay_s=0.1\n"
    )
)
for name in ("earth", "mars"):
    open(f"{name}/federation.toml", "w").write(federation)
    form(name)
earth, mars = start("earth", EARTH), start("mars", MARS)
assert wait(lambda: serial(MARS, "shop.earth.") == 1, 60), "Mars has no replica"
control = "--control" in sys.argv


def restore(options="", backup="earth.backup"):
    global earth
    earth.kill()
    earth.wait()
    said = sh(f"{II} restore {backup} earth/earth-1.toml --replace {options}")
    earth = start("earth", EARTH)
    return int(re.search(r"begins the epoch (\d+)", said)[1])


def heard():
    assert wait(
        lambda: "new-epoch" in order("status", "mars", MARS), 120
    ), "Mars has not heard of the restore"
    time.sleep(5)


def filed(number):
    open("shop.zone", "w").write(HEAD.format("shop.earth.", number))
    return "shop.zone"


leap = 1000000000 if control else 2000000000
given("zone remove shop.earth.")
given("backup earth.backup")
restore(f"--leap {leap}")
heard()
order("adopt earth --accept-loss", "mars", MARS)
given("backup earth.backup")
given("zone add " + filed(1))
assert wait(lambda: serial(MARS, "shop.earth.") == leap + 2, 60)
shown = leap + 300000000
given("zone load " + filed(shown))
assert wait(lambda: serial(MARS, "shop.earth.") == shown, 60)
mars.kill()
restore()
given("zone add " + filed(1))
start("mars", MARS)
heard()
now = serial(EARTH, "shop.earth.")
verdict((now - shown) % 2**32 < 2**31, f"Earth showed serial {shown}, and now shows {now}")
