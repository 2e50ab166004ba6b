"""KC2. Input: Mars has fetched www.earth., and takes a backup. Earth saves 24 MB of changes, so its history no longer reaches that version.
Mars is restored from the backup, and resumes. Earth never goes back.
Fault: Mars raises a false `forked-history`, and all of Earth's names miss, held or new, until `adopt`. 0.5.0 does the same.
Right: The names are confirmed and answered with no order.
Promises: B17, T6, F14; docs/reference/misses.md: "This island's own restore puts no origin under that suspicion".
Cause: Restoration calls transport().restored() before partials().restored(). The first acknowledges, and so announces the restart, before
Recovery.restored has stored its mark. Recovery.restarted then suspects the origin, and startOver hands that on. RecoveryTest uses the other order.
With --control Earth saves only four changes.
Run from the root of a checkout. Exits 1 while the fault is there."""
from recovery_rig import *

both = Lab(
    {
        "earth": island(
            "earth.", [write_zone(D, "earth.", "www A 10.0.0.1", "new A 10.0.0.2")], nodes=1
        ),
        "mars": island("mars.", [write_zone(D, "mars.")], nodes=1),
    },
    [contact("earth", "mars", 0.2)],
)
assert wait(lambda: both.query("mars", "www.earth.").answer)
both.order("mars", "backup", "mars.backup")
for i in range(4 if CONTROL else 400):
    both.add("earth", "earth.", f"b{i}.earth. 60 IN TYPE999 \\# 60000 {os.urandom(60000).hex()}")
time.sleep(15)
both.restore("mars", "mars.backup")
time.sleep(10)
both.order("mars", "resume", "--all", ok=False)
right = wait(
    lambda: all([both.query("mars", name).answer for name in ("www.earth.", "new.earth.")]), 25
)
print(*both.get("mars", "/v1/status")[1]["alarms"], sep="\n")
verdict(
    right,
    f"after Mars's own restore Earth's names {'are answered' if right else 'miss'}; alarms: {both.alarms('mars')}",
)
