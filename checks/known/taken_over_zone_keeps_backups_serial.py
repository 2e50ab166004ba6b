"""Input: Earth is founded with earth. at serial 1, as `init` writes it, and that zone then follows a primary whose serial is a
date, 2027010500. Earth takes an ordinary backup. The primary makes seven more changes, and hosts see 2027010507. The
gateway and the primary are then both lost. The operator restores the backup, and takes the zone over with `primary remove`
before `resume`. If that is refused with a `backup --supersede` as its remedy, the operator gives that, and repeats the order.
Fault: The serial does not leap. After `resume` hosts get 2027010500, and the next update gives 2027010501 other records than
it had. Nobody gave `rewind`, and nothing warned of an older serial.
Right: After `primary remove` at a restored island the serial passes all that were shown. Or the order is refused until
`rewind`, as it is after `resume`.
Promises: A3, A4, I9 and B12; existing-dns.md, "At an island that was restored, its serial then passes its ceiling".
Cause: OwnSerials.follow keeps the line of serial 1, so the followed serial is far above its ceiling. Leaps.pass then sets the
floor to the backup's own serial, and OwnSerials.stopFollowing leaps by 0. FollowedZones.detach lets an unconfirmed zone
through before `resume`, trusting that leap.
With --control, the zone is founded at serial 2027010400.
Run from the root of a checkout. Exits 1 while the fault is there."""
import re
import signal
from recovery_rig import *

PRIMARY, FIRST = "127.0.2.1", 2027010500
rig.tools("named")
earth = Lab(
    {
        "earth": island(
            "earth.", [write_zone(D, "earth.", serial=2027010400 if CONTROL else 1)], nodes=1
        )
    }
)


def publish(serial):
    (D / "primary.zone").write_text(
        rig.HEAD.format("earth.", serial) + f"www A 10.0.0.{serial - FIRST + 1}\n"
    )


publish(FIRST)
primary = rig.named(
    PRIMARY, 'zone "earth." { type primary; file "primary.zone"; allow-transfer { any; }; };'
)
assert wait(lambda: rig.serial(PRIMARY, "earth.") == FIRST)
earth.order("earth", "primary", "add", "earth.", PRIMARY)
earth.order("earth", "backup", "earth.backup")

publish(FIRST + 7)
primary.send_signal(signal.SIGHUP)
assert wait(lambda: rig.serial(PRIMARY, "earth.") == FIRST + 7)
earth.order("earth", "primary", "add", "earth.", PRIMARY)  # has it checked at once
assert wait(lambda: earth.at("earth", "earth.") == FIRST + 7)
before = earth.at("earth", "earth.")

primary.kill()
earth.restore("earth", "earth.backup")
said = earth.order("earth", "primary", "remove", "earth.", ok=False)
print(said)
if remedy := run.code and re.search(r"backup FILE --supersede (--serial [^` ]+)", said):
    earth.order("earth", "backup", "new.backup", "--supersede", *remedy[1].split())
    print(earth.order("earth", "primary", "remove", "earth.", ok=False))
earth.order("earth", "resume", "--all")
time.sleep(1)
after = earth.at("earth", "earth.")
verdict(
    after is None or (after - before) % 2**32 < 2**31,
    f"hosts had serial {before}, and {after} after the restore; alarms: {earth.alarms('earth')}",
)
