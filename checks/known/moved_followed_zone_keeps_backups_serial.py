"""Input: Earth is founded with depot.earth. at serial 1, and that zone then follows a primary whose serial is a date, 2027010500.
Earth takes an ordinary backup. The primary goes on to 2027020100, which hosts see at Earth and at Luna. Earth's gateway and the
primary are lost. Earth is restored and resumed, and rightly withholds the zone. The operator moves the suffix to Luna by the
guide, and adds Earth's last export there, with no `--force`, `--keep-serial` or `rewind`.
Expected: The zone goes on above every serial that was shown, or is withheld, or an order is refused.
Got: Hosts get serial 2027010500 again, with its old records.
Promises: A4 (a zone that moves goes on, after a restore, from above its ceiling), A3, I9 and B12.
Cause: OwnSerials.follow keeps the line of serial 1, so Leaps.pass leaves the floor at the backup's serial, and
OwnSerials.handOver gives a zone above its ceiling no room and no margin. The deed does not say that the copy is unconfirmed.
With --control, the zone is founded at serial 2027010400.
Run from the root of a checkout. Exits 1 while the fault is there."""
import signal
from recovery_rig import *

ZONE, PRIMARY, FIRST, LAST = "depot.earth.", "127.0.2.1", 2027010500, 2027020100
ISLANDS = "earth", "luna"
rig.tools("named")
both = Lab(
    {
        "earth": island(
            "earth.",
            [write_zone(D, "earth."), write_zone(D, ZONE, serial=2027010400 if CONTROL else 1)],
            nodes=1,
        ),
        "luna": island("luna.", [write_zone(D, "luna.")], nodes=1),
    },
    [contact("earth", "luna", 0.1)],
)


def publish(serial, address):
    (D / "primary.zone").write_text(rig.HEAD.format(ZONE, serial) + f"www A {address}\n")


def shown():
    return {at: both.at(at, ZONE) for at in ISLANDS}


publish(FIRST, "10.0.0.1")
primary = rig.named(
    PRIMARY,
    f'zone "{ZONE}" {{ type primary; file "primary.zone"; allow-transfer {{ any; }}; notify no; }};',
)
assert wait(lambda: rig.serial(PRIMARY, ZONE) == FIRST)
both.order("earth", "primary", "add", ZONE, PRIMARY)
assert wait(lambda: both.at("earth", ZONE) == FIRST)
both.order("earth", "backup", "earth.backup")
publish(LAST, "10.0.0.2")
primary.send_signal(signal.SIGHUP)
assert wait(lambda: rig.serial(PRIMARY, ZONE) == LAST)
both.order("earth", "primary", "add", ZONE, PRIMARY)  # has it checked at once
assert wait(lambda: set(shown().values()) == {LAST})

primary.kill()
both.restore("earth", "earth.backup")
both.order("earth", "resume", "--all")
if wait(lambda: "new-epoch" in both.alarms("luna"), 20):
    both.order("luna", "adopt", "earth", "--accept-loss")
print("after the restore hosts get", shown())

(D / "party.toml").write_text(
    both.order("earth", "party", "export", "luna").replace('["luna."]', f'["luna.", "{ZONE}"]')
)
both.order("earth", "party", "add", "party.toml", ok=False)
if wait(lambda: "zone-moved" in both.alarms("earth") and "zone-awaited" in both.alarms("luna")):
    text = both.order("earth", "zone", "export", ZONE, ok=False)
    (D / "export.zone").write_text(text + "\n")
    print(text if run.code else both.order("luna", "zone", "add", "export.zone", ok=False))
wait(lambda: None not in shown().values(), 15)
after = shown()
verdict(
    all(serial is None or (serial - LAST) % 2**32 < 2**31 for serial in after.values()),
    f"hosts of both islands had serial {LAST}, and get {after} after the move; alarms: {[both.alarms(at) for at in ISLANDS]}",
)
