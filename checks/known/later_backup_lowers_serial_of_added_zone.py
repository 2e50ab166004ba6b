"""Input: Earth takes two ordinary backups, and neither is void. Between them it adds farm.earth. at serial 2027010100, and
after the second that zone is loaded at 2027020100. The island is lost. The operator restores the first backup, adds the
zone's latest file as the runbook says, and resumes. The second backup then turns up, and is restored in its place.
Fault: The second restore starts the zone below the serial that hosts saw after the first, by nearly the distance between
the two files. No alarm says so.
Right: A restore from any backup that is not void shows no own zone at an older serial. This backup has the zone and its
ceiling. To refuse the `zone add`, or to withhold the zone, is right too.
Promises: I9, A3, A4 and B12. The limits excuse only a zone that the restored backup lacks.
Cause: OwnSerials.begin gives a zone that the state lacks a line above the serial of its file (IslandSerials.unknown,
Numbering.firstSerial). A later backup has the same line above the serial of an earlier file, so the two ceilings differ
by the files' distance, and Leaps.restore passes only the lower one.
With --control, the operator adds the zone's first file.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *

ZONE = "farm.earth."


def file(serial):
    return write_zone(D, ZONE, "www A 10.0.0.1", serial=serial)


def restore(backup):
    print(
        " ".join(
            line for line in earth.restore("earth", backup).splitlines() if line.startswith(ZONE)
        )
        or f"{backup} lacks the zone"
    )
    earth.order("earth", "resume", "--all")


earth = Lab({"earth": island("earth.", [write_zone(D, "earth.")], nodes=1)})
earth.order("earth", "backup", "first.backup")
earth.order("earth", "zone", "add", file(2027010100))
earth.order("earth", "backup", "second.backup")
earth.order("earth", "zone", "load", file(2027020100))
shown = [earth.at("earth", ZONE)]

restore("first.backup")
print(earth.order("earth", "zone", "add", file(2027010100 if CONTROL else 2027020100), ok=False))
shown.append(earth.at("earth", ZONE))

restore("second.backup")
shown.append(earth.at("earth", ZONE))
seen = [serial for serial in shown if serial is not None]
verdict(
    all((b - a) % 2**32 < 2**31 for a, b in zip(seen, seen[1:])),
    f"hosts saw {ZONE} at {shown}, in that order; alarms: {earth.alarms('earth')}",
)
