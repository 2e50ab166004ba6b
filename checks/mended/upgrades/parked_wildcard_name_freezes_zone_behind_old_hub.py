"""Input: earth -- tharsis -- rover, with every link up. Tharsis runs 4e555b16f, and the others the new program. The rover holds
  db.lab.earth. from *.earth. Earth is told to follow lab.earth. from a primary that is down. The rover then starts to ask Tharsis.
Fault: The rover's replica of earth. stands still while that primary is down. It gives an old address as fresh, and no miss is answered.
Right: The zone goes on, as it does while Earth runs 4e555b16f too.
Promises: T6, HB1, B6; islands may be upgraded in any order.
Cause: the new origin parks a wildcard's name under a caveat, even for a hub of 0.7, which holds the comparison back until it has come.
With --control Earth runs 4e555b16f too. With --new all run the new program. Exits 1 while the fault is there."""
import sys
from releases_rig import release

LAST_0_7 = release("4e555b16f") + "/bin/interisland"
from hubs_rig import *  # noqa: E402

PROGRAMS.update(
    {"earth": LAST_0_7, "tharsis": LAST_0_7}
    if CONTROL
    else {}
    if "--new" in sys.argv
    else {"tharsis": LAST_0_7}
)
islands(
    {
        "earth": ({"earth.": "www A 192.0.2.1\nmail A 192.0.2.2\n* A 192.0.2.99"}, ""),
        "tharsis": ({"tharsis.": ""}, ""),
        "rover": ({"rover.": ""}, ""),
    },
    [("earth", "tharsis", 0.3), ("tharsis", "rover", 0.05)],
)
update("earth", "earth.", "help.earth. 300 A 192.0.2.3")
assert has("rover", "www.earth.", "192.0.2.1") and has("rover", "db.lab.earth.", "192.0.2.99")
attempt("earth", "primary add lab.earth. 127.0.98.1:53")
assert wait(lambda: "primary-unreachable" in alarms("earth"), 30), "the zone is not awaited"
time.sleep(3)

stop("rover")
config = pathlib.Path("rover/rover-1.toml")
config.write_text('ask_hubs = ["tharsis"]\n' + config.read_text())
launch("rover")
wait(lambda: source("rover", "earth") == "tharsis", 20)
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
    + f". The rover's alarms are {alarms('rover')}",
)
