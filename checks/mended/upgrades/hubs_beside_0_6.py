"""Input: earth -- tharsis -- rover, and the rover lists Tharsis in `ask_hubs`. Tharsis runs 0.6 and is upgraded later; with --origin, Earth does.
Right: every name is answered and kept current meanwhile. The rover goes round a hub of 0.6, and uses a new one though the origin runs 0.6.
  Once it has been told not to ask Tharsis, it asks Earth.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from releases_rig import release

OLD = release("8884921d") + "/bin/interisland"
import fleet_rig  # noqa: E402
from known_rig import *  # noqa: E402

AGED = "earth" if "--origin" in sys.argv else "tharsis"
NEW = II


def program(name):
    fleet_rig.II = OLD if name == AGED else NEW


def source():
    return [each["source"] for each in get("rover", "/v1/status")["misses"]["sources"]]


def trust(hubs):
    text = re.sub(r"(?m)^ask_hubs.*\n", "", open("rover/rover-1.toml").read())
    open("rover/rover-1.toml", "w").write(f"ask_hubs = {hubs}\n{text}")


def follows(number):
    update("earth", "earth.", f"www.earth. 60 IN A 10.0.1.{number}")
    return wait(lambda: f"10.0.1.{number}" in look("rover", "www.earth.").values, 30)


fleet_rig.II = OLD
islands = {"earth": ({"earth.": "www A 10.0.0.1"}, "")}
islands |= {name: ({name + ".": ""}, "") for name in ("tharsis", "rover")}
federation(islands, [("earth", "tharsis"), ("tharsis", "rover")])
for name in islands:
    stop(name)
    program(name)
    run(name)
assert wait(lambda: "misses" in get("rover", "/v1/status"), 90), "the rover does not switch"
trust(["tharsis"])
time.sleep(5)

assert settled("rover", "www.earth.", seconds=40).values == ["10.0.0.1"], "no first answer"
expected = ["tharsis" if AGED == "earth" else "earth"]
assert wait(lambda: source() == expected, 20), source()
assert follows(1), "no change comes"
trust([])
assert wait(lambda: source() == ["earth"], 20) and follows(2), "no change comes from Earth"
trust(["tharsis"])
time.sleep(8)
assert source() == ["earth"] and follows(3), "an island of 0.6 was relied on"

stop(AGED)
fleet_rig.II = NEW
run(AGED)
assert wait(lambda: "misses" in get(AGED, "/v1/status"), 90), f"{AGED} does not switch"
verdict(follows(4) and not alarms("rover"), f"the source is {source()}; alarms: {alarms('rover')}")
