"""Input: earth -- phobos -- tharsis -- rover, every link up. Tharsis runs 4e555b16f and asks Phobos; the others run the new program. The rover
  holds db.lab.earth. from *.earth. Earth is told to follow lab.earth. from a primary that is down. The rover then starts to ask Tharsis.
Fault: The rover's replica of earth. stands still while that primary is down: an old address as fresh, and no miss is answered.
Right: The zone goes on.
Promises: T6, HB1, B6; islands may be upgraded in any order.
Cause: doubtsWildcards describes only the nearest asker. Phobos passes the request on with the byte set, so Earth parks it; HubOffer ignores the byte too.
With --control Phobos runs 4e555b16f too. With --new all run the new program. Exits 1 while the fault is there."""
import sys
import os
from hubs_rig import *

OLD = os.path.expanduser("~/.cache/interisland/releases/4e555b16f/bin/interisland")
PROGRAMS.update(
    {"phobos": OLD, "tharsis": OLD} if CONTROL else {} if "--new" in sys.argv else {"tharsis": OLD}
)
islands(
    {
        "earth": (
            {"earth.": "www A 192.0.2.1\nmail A 192.0.2.2\nwarm A 192.0.2.4\n* A 192.0.2.99"},
            "",
        ),
        "phobos": ({"phobos.": ""}, ""),
        "tharsis": ({"tharsis.": ""}, ""),
        "rover": ({"rover.": ""}, ""),
    },
    [("earth", "phobos", 0.2), ("phobos", "tharsis", 0.1), ("tharsis", "rover", 0.05)],
    {"tharsis": 'ask_hubs = ["phobos"]'},
)
update("earth", "earth.", "help.earth. 300 A 192.0.2.3")
assert has("tharsis", "warm.earth.", "192.0.2.4", 60)
assert has("rover", "www.earth.", "192.0.2.1") and has("rover", "db.lab.earth.", "192.0.2.99")
assert wait(lambda: source("tharsis", "earth") == "phobos", 30), "Tharsis does not ask Phobos"
attempt("earth", "primary add lab.earth. 127.0.98.1:53")
assert wait(lambda: "primary-unreachable" in alarms("earth"), 30), "the zone is not awaited"
time.sleep(3)

stop("rover")
config = pathlib.Path("rover/rover-1.toml")
config.write_text('ask_hubs = ["tharsis"]\n' + config.read_text())
launch("rover")
assert wait(lambda: source("rover", "earth") == "tharsis", 30), "the rover does not ask Tharsis"
update("earth", "earth.", "www.earth. 300 A 192.0.2.9", delete=["www.earth. 300 A 192.0.2.1"])
right = wait(
    lambda: [look("rover", "www.earth.").values, look("rover", "mail.earth.").values]
    == [["192.0.2.9"], ["192.0.2.2"]],
    75,
)
verdict(
    right,
    "; ".join(
        f"{name} is {look('tharsis', name)} at Tharsis and {look('rover', name)} at the rover"
        for name in ("www.earth.", "mail.earth.")
    )
    + f". The rover's alarms are {alarms('rover')}; sources {source('rover', 'earth')}, {source('tharsis', 'earth')}",
)
