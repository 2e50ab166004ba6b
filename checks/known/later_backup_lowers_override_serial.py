"""Input: Earth takes an ordinary backup, sets its first override, and takes a second. Neither is void. A day later the island
is lost. The operator restores the first backup, repeats `override set` as the runbook says, and resumes. The second backup
then turns up, and is restored in its place.
Expected: A restore from any backup that is not void shows override.invalid. at no older serial. This backup has that zone
and its ceiling.
Got: After the second restore the overridden name has a serial about 86,000 below the one that hosts saw after the first.
Promises: I9, A3 and B12.
Cause: SerialLimits.nextOfOverrides begins the zone at the present time in seconds plus the restore's floor. The later backup
has its ceiling above the time of the first `override set`, so Leaps.restore falls short by the seconds between the two orders.
With --control, the override is not repeated after the first restore.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *

NAME = "time.earth."
earth = Lab({"earth": island("earth.", [write_zone(D, "earth.")], nodes=1)})


def serial():
    return stamps(earth.query("earth", NAME)).get("override.invalid.")


earth.order("earth", "backup", "first.backup")
earth.order("earth", "override", "set", NAME, "A 10.4.0.123")
earth.order("earth", "backup", "second.backup")
shown = [serial()]
earth.do("skip", "--to", lab.DAY)
time.sleep(2)

earth.restore("earth", "first.backup")
if not CONTROL:
    print(earth.order("earth", "override", "set", NAME, "A 10.4.0.123", ok=False))
earth.order("earth", "resume", "--all")
shown.append(serial())

earth.restore("earth", "second.backup")
earth.order("earth", "resume", "--all")
shown.append(serial())
seen = [each for each in shown if each is not None]
verdict(
    all((b - a) % 2**32 < 2**31 for a, b in zip(seen, seen[1:])),
    f"hosts saw override.invalid. at {shown}, in that order; alarms: {earth.alarms('earth')}",
)
