"""Input: Mars fetches names of earth., which has *.apps. Both run 4e555b16f. Hosts have `search apps.earth`, and Mars has come to hold
  mail.luna.apps.earth. from the wildcard. Both islands are upgraded, and the zone then changes and is heard. Luna is out of reach.
Fault: After mail.luna. misses, Mars gives the wildcard's address for mail.luna.apps.earth. Before the upgrade it withheld that.
Right: SERVFAIL, as before the upgrade, and as for a name that is fetched after it.
Promises: SL1, B1. The README admits it only while the source runs 0.7.
Cause: the guard now needs the note FROM_WILDCARD, and nothing adds that to verdicts that are already held.
With --control both islands run the new program from the start. Run from the root of a checkout. Exits 1 while the fault is there."""
from releases_rig import release

LAST_0_7 = release("4e555b16f") + "/bin/interisland"
from hubs_rig import *  # noqa: E402

WILD, LONG = "192.0.2.99", "mail.luna.apps.earth."
if not CONTROL:
    PROGRAMS.update(earth=LAST_0_7, mars=LAST_0_7)
PROGRAMS["luna"] = LAST_0_7
islands(
    {
        "earth": ({"earth.": f"*.apps A {WILD}\nwww A 192.0.2.1"}, ""),
        "mars": ({"mars.": ""}, ""),
        "luna": ({"luna.": "mail A 192.0.2.25"}, ""),
    },
    [("earth", "mars", 0.05), ("earth", "luna", 0.05)],
)
stop("luna")
assert has("mars", LONG, WILD) and has("mars", "www.earth.", "192.0.2.1")


def searched():
    assert look("mars", "mail.luna.").kind == "pending"
    return look("mars", LONG)


before = searched()
if not CONTROL:
    PROGRAMS.clear()
    for name in "earth", "mars":
        NODES[name].terminate()
        NODES[name].wait()
    launch("earth", "mars")
    wait(lambda: all(status(name)["cluster"]["format"] >= 8 for name in ("earth", "mars")), 40)
    print({name: status(name)["cluster"] for name in ("earth", "mars")})
assert wait(lambda: update("earth", "earth.", "www.earth. 300 IN A 192.0.2.2")) and has(
    "mars", "www.earth.", "192.0.2.2", 60
)
time.sleep(0 if CONTROL else 20)
after = searched()
verdict(
    WILD not in after.values,
    f"after a miss of mail.luna., {LONG} gave {before} before the upgrade, and {after} after it; alarms {alarms('mars')}",
)
