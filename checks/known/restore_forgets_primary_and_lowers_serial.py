"""KW7. Input: Earth numbers shop.earth. itself, and is backed up. The zone then follows a primary, whose serial is 2027010500. Earth's disk is lost.
It is restored from that backup, which is not void, and resumed. The operator does not repeat `primary add`.
Fault: The zone is served at about serial 100000000, which is older than the one that hosts saw.
Right: No older serial is shown. `primary add` may refuse or hold back a serial above the zone's ceiling, as `zone load` does, or the zone may miss.
Promises: I9 ("from any backup that is not void"), A3, B12.
Cause: FollowedZones takes the primary's serial with no regard to the ceiling that earlier backups hold for that apex.
With --control, the primary's serial is 5000, which is under the ceiling.
Run from the root of a checkout, with BIND installed. Exits 1 while the fault is there."""
from known_rig import *

ZONE, PRIMARY, SERIAL = "shop.earth.", "127.0.9.1", 5000 if CONTROL else 2027010500
bind(PRIMARY, {ZONE: zone_file(ZONE, "www A 192.0.2.2", SERIAL)})
federation({"earth": ({"earth.": "", ZONE: "www A 192.0.2.1"}, "")})
do("earth", "backup earth.backup")
first = look("earth", f"www.{ZONE}")
code, out, err = attempt("earth", f"primary add {ZONE} {PRIMARY}")
print((out + err).strip())
assert code in (0, 1)
before = watch("earth", f"www.{ZONE}", "A", lambda seen: seen.serials.get(ZONE) == SERIAL, 20)
shown = before.serials.get(ZONE, first.serials[ZONE])

restore("earth", "earth.backup")
print(attempt("earth", "resume --all")[1].strip())


def went_back(seen):
    return is_older(seen.serials.get(ZONE), shown)


after = watch("earth", f"www.{ZONE}", "A", went_back, 5)
verdict(not went_back(after), f"before the restore: {before}; after `resume --all`: {after}")
