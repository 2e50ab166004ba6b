"""Input: Earth runs the last 0.4 and has a signed zone, which is backed up at serial 7 and then signed and loaded again up
to serial 12. Hosts see 12. Earth is restored under 0.4, as its runbook says, so the zone misses under `awaits-signer`.
Before the signer is run, the island is switched to 0.5. The operator then does exactly what the alarm says: exports the
zone, signs it with the serial that the alarm names, and loads it.
Fault: The alarm says "sign it with serial 8", the load is taken, and hosts get serial 8 after they had 12.
Right: The serial that the alarm names, and that ends the wait, is above any that was shown, as after a restore by 0.5. An
alarm that names no serial is right too: the script then signs with one that is 100 million higher.
Promises: A3, A4, B12 and K13.
Cause: SerialsStep.own converts a signer's wait with first.reached(apex, serial, 1), so the floor is the backup's serial
plus one, and not plus the restore's leap. HoldAlarms.cause prints that floor as the serial to sign with.
With --control, the island is switched before the restore, and not after it.
Run from the root of a checkout. Exits 1 while the fault is there."""
import re
from recovery_rig import *

ZONE = "shop.earth."
rig.tools("dnssec-keygen", "dnssec-signzone")
rig.must(f"dnssec-keygen -q -a ECDSAP256SHA256 -f KSK {ZONE} >/dev/null")


def signed(serial):
    file = write_zone(D, ZONE, "www A 10.0.0.1", serial=serial)
    rig.must(f"dnssec-signzone -q -S -z -o {ZONE} -f shop.signed {file} >/dev/null")
    return D / "shop.signed"


def switch():
    earth.order("earth", "upgrade")
    assert wait(lambda: earth.healthy("earth"))


earth = Lab(
    {"earth": island("earth.", [write_zone(D, "earth."), str(signed(7))], nodes=1)}, old=True
)
if CONTROL:
    switch()
earth.order("earth", "backup", "earth.backup")
for serial in range(8, 13):
    earth.order("earth", "zone", "load", signed(serial), "--force")
before = earth.at("earth", ZONE)
assert before == 12, before

if CONTROL:
    earth.restore("earth", "earth.backup")
    earth.order("earth", "resume", "--all")
else:
    earth.stop("earth-1")
    run(
        "last-0.4",
        "restore",
        "earth.backup",
        earth.config("earth"),
        "--replace",
        "--serial",
        f"{ZONE}=7",
    )
    earth.start("earth-1")
    assert wait(lambda: "awaits-signer" in earth.alarms("earth")), earth.alarms("earth")
    switch()
assert wait(lambda: "awaits-signer" in earth.alarms("earth")), earth.alarms("earth")
assert earth.at("earth", ZONE) is None

alarm = next(
    line
    for line in earth.order("earth", "status", ok=False).splitlines()
    if "ALARM" in line and "awaits-signer" in line
)
print(alarm)
named = re.search(r"with serial (\d+)", alarm)
asked = int(named[1]) if named else 100_000_007
base = re.search(r"base (\S+)", earth.order("earth", "zone", "export", ZONE))[1]
print(earth.order("earth", "zone", "load", signed(asked), "--base", base, ok=False).splitlines()[0])
after = earth.at("earth", ZONE)
verdict(
    after is None or after > before,
    f"hosts had serial {before}; the alarm asked for {asked}, and hosts then got {after}",
)
