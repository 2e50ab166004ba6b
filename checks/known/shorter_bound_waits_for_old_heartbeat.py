"""Input: Mars holds Earth's zone depot.earth. whole, with the usual bound of two days. Earth gives `zone set --stale-after 8`, which is
acknowledged. The link, with a delay of 50 ms, stays up and idle for another 15 s, and then fails for 15 s.
Expected: the order has reached Mars, so its answers are marked stale.
Got: Mars gives answers of several times the bound's age, with no stale mark and their full TTL. It keeps the old bound for the whole outage.
Promises: B19, S1, O1.
Cause: Publisher.changed only marks the listing as outdated, and Leader.isBeatDue takes its pause from the bounds of the list as last
published. So the new bound leaves with the next usual heartbeat, up to 60 s later.
With --control, the zone is added with that bound.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

tools("nft")
ZONE, NAME = "depot.earth.", "gate.depot.earth."


def lookup():
    return get("mars", f"/v1/lookup?name={NAME}")


federation(
    {"earth": ({"earth.": ""}, ""), "mars": ({"mars.": ""}, f"--replicate {ZONE}")},
    [("earth", "mars")],
)
do("earth", f"zone add {zone_file(ZONE, 'gate A 192.0.2.7')}" + " --stale-after 8" * CONTROL)
assert wait(lambda: attempt("mars", f"zone export {ZONE}")[0] == 0), "Mars did not fill"
time.sleep(5)
assert wait(
    lambda: lookup()["age_s"] < 20, 90
), "no heartbeat comes"  # so that the next usual one is not about to leave
do("earth", f"zone set {ZONE} --stale-after 8")
time.sleep(15)
print("with the link up:", lookup())
cut("mars")
time.sleep(15)
reply = lookup()
verdict(
    reply["stale"],
    f"30 s after the bound was set to 8 s, an answer of age {reply['age_s']} s has stale={reply['stale']}",
)
