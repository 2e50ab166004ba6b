"""Input: an island was once restored with a leap of 2,000 million (a backup of 220 days). It follows a zone, and is backed
up. Then `primary remove` and five updates, and BIND is stopped. The island is restored from that backup, and the
operator gives `rewind` and `primary remove`, as the runbook says.
Wrong: the second `primary remove` leaps to the same serial as the first, so the serial falls and is used again for other
records, with no alarm. Right: a serial past 2000000006, or a refusal, as for `zone add`. Promises: B12, A3.
Cause: DeferredLeaps.takeOver caps the sum of the leaps at MAX_LEAP, as in capped_leaps_lower_serial_of_added_zone.
With --control the first leap is 1,000 million. Run from the root of a checkout. Exits 1 while the bug is there."""
import sys
from rig import *

tools("named")
BIND = "127.0.2.1"
ZONE = "hosts.earth."
control = "--control" in sys.argv


def add(ip, *hosts):
    for host in hosts:
        message = dns.update.UpdateMessage(ZONE, keyring=key() if ip == EARTH else None)
        message.add(host, 300, "A", "192.0.2.9")
        assert dns.query.tcp(message, ip, 5).rcode() == 0


def restore(options=""):
    global node
    node.kill()
    node.wait()
    print(sh(f"{II} restore earth.backup earth/earth-1.toml --replace {options}"))
    node = start("earth", EARTH)
    assert node.up, "the gateway did not start again"
    assert wait(lambda: order("status").startswith("earth")), "no status"


node = one()
assert wait(lambda: "healthy" in order("status")), "the island is not healthy"
open("hosts.zone", "w").write(HEAD.format(ZONE, 1).replace(" 3600 600 ", " 2 1 "))
rules = "allow-transfer { any; }; allow-update { any; }; notify no;"
bind = named(BIND, f'zone "{ZONE}" {{ type primary; file "hosts.zone"; {rules} }};')
assert wait(lambda: serial(BIND, ZONE) == 1, 20), "BIND does not serve the zone"
order("backup earth.backup")
restore("--leap 1000000000" if control else "--leap 2000000000")
print(order(f"primary add {ZONE} {BIND}"))
order("backup earth.backup")
print(order(f"primary remove {ZONE}"))
add(EARTH, "old1", "old2", "old3", "old4", "old5")
before = serial(EARTH, ZONE)
bind.kill()
restore()
print(order(f"rewind {ZONE}"))
print(order(f"primary remove {ZONE}"))
add(EARTH, "new1")
after = serial(EARTH, ZONE)
print(order("status").splitlines()[0])
verdict(
    0 < (after - before) % 2**32 < 2**31,
    f"serial {before} before the restore, {after} after the repeated order and an update",
)
