"""Input: Earth follows shop.earth. from BIND, and Mars holds it whole. BIND's operator mistypes the serial, 2031010007 for 2031010107, in an edit
  that adds new. and moves www. The gateway refuses that version and raises `primary-behind`.
Fault: Both islands deny the new name and give the old address, with no stale mark, for the two days of the staleness bound.
  Earth knows all that time that its primary has other records.
Right: Once the alarm is raised, neither answer passes for fresh on either island. Each is the primary's, a miss, or marked stale.
Promises: the brief's "answering correctly from what it already holds"; README.md, "A zone that waits under `primary-behind`".
Cause: The alarm only stops the confirmations (Check, Troubles), so the zone is marked when its bound has run out, and no sooner.
With --control the serial is typed rightly.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

PRIMARY, ZONE = "127.0.9.1", "shop.earth."
zone_file(ZONE, "www A 192.0.2.1", 2031010106, "shop.db")
server = bind(PRIMARY, {ZONE: "shop.db"})
federation(
    {"earth": ({"earth.": ""}, ""), "mars": ({"mars.": ""}, f"--replicate {ZONE}")},
    [("earth", "mars")],
)
do("earth", f"primary add {ZONE} {PRIMARY}")
assert wait(lambda: look("mars", "www." + ZONE).values == ["192.0.2.1"])

server.kill()
server.wait()
zone_file(
    ZONE, "www A 192.0.2.2\nnew A 192.0.2.3", 2031010107 if CONTROL else 2031010007, "shop.db"
)
bind(PRIMARY, {ZONE: "shop.db"})
notify("earth", ZONE, PRIMARY)
assert CONTROL or wait(lambda: "primary-behind" in alarms("earth")), "the gateway did not notice"


def answers():
    return {
        (island, host): look(island, f"{host}.{ZONE}") for island in IPS for host in ("www", "new")
    }


def is_honest(host, seen):
    real = {"www": ["192.0.2.2"], "new": ["192.0.2.3"]}[host]
    return (
        seen.values == real
        or seen.kind in ("pending", "SERVFAIL")
        or bool(seen.codes & {"3", "19"})
    )


# A heartbeat may have to carry the news to Mars.
right = wait(lambda: all(is_honest(host, seen) for (_, host), seen in answers().items()), 100)
verdict(right, f"alarms at Earth: {alarms('earth')}; {answers()}")
