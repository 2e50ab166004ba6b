"""Input: earth -- 3 s -- tharsis -- 50 ms -- rover. Tharsis holds names of earth. The rover has fetched one name from Earth itself.
  Its operator lists Tharsis in ask_hubs and restarts it. Earth is then out of reach, and a host asks for a name that Tharsis holds.
  By default Earth's link fell before the restart. With --capped it falls after Earth has answered the rover's inquiry, the link has
  a daily cap, and one miss is open. With --lacking it falls then too, there is no cap, and Tharsis lacks the rover's one held name.
Fault: The name stays pending at the rover for the whole outage.
Right: The hub answers it, "even while the origin is cut off".
Cause (by reading): Sources.next joins only if originKnowsTerms, and not while mustSpareCap. HubOffer.delaysResend holds the whole
  zone back until each name that was asked for again has come.
With --control the link falls only once the rover has joined its hub and had a name from it.
Run from the root of a checkout. Exits 1 while the fault is there."""
from hubs_rig import *

CAPPED, LACKING, DELAY = "--capped" in sys.argv, "--lacking" in sys.argv, 3
islands(
    {
        "earth": (
            {"earth.": "www A 192.0.2.1\nmail A 192.0.2.2\nhelp A 192.0.2.3\nother A 192.0.2.4"},
            "",
        ),
        "tharsis": ({"tharsis.": ""}, ""),
        "rover": ({"rover.": ""}, ""),
    },
    [
        ("earth", "tharsis", DELAY, 2000000, *["max_bytes_per_day = 100000000"] * CAPPED),
        ("tharsis", "rover", 0.05),
    ],
)
for name in ["mail", "help"] + ["www"] * (not LACKING):
    look("tharsis", name + ".earth.")
assert has("rover", "www.earth.", "192.0.2.1") and has("tharsis", "help.earth.", "192.0.2.3")
time.sleep(3 * DELAY)
stop("rover")
config = pathlib.Path("rover/rover-1.toml")
config.write_text('ask_hubs = ["tharsis"]\n' + config.read_text())
if not (CONTROL or CAPPED or LACKING):
    link_down("earth", "tharsis")
launch("rover")
if CONTROL:
    assert wait(lambda: source("rover", "earth") == "tharsis", 40) and has(
        "rover", "mail.earth.", "192.0.2.2"
    ), "the hub was not joined"
elif CAPPED:
    time.sleep(DELAY)
    look("rover", "other.earth.")
    time.sleep(2 * DELAY - 1.5)
elif LACKING:
    assert wait(lambda: source("rover", "earth") == "tharsis", 40), "the hub was not joined"
link_down("earth", "tharsis")
time.sleep(1)
right = has("rover", "help.earth.", "192.0.2.3", 70)
verdict(
    right,
    f"help.earth. is {look('tharsis', 'help.earth.')} at Tharsis, and {look('rover', 'help.earth.')} at the rover, "
    f"whose sources are {status('rover')['misses']['sources']}",
)
