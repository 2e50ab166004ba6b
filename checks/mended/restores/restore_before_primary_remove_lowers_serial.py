"""Input: a zone follows BIND, and the island is backed up. Then come `primary remove` and five
updates at the island (serial 6). BIND is left running. The island is restored from the backup,
and the operator repeats the order before `resume`.
Wrong: until that order, the idle BIND confirms serial 1, so clients see 6 and then 1.
Right: no older serial. Promises: B12, A3, runbooks.md "Serials".
With --control the backup is taken after `primary remove`. Run from the root of a checkout.
Exits 1 while the bug is there."""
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
    node.kill()
    node.wait()
    print(sh(f"{II} restore earth.backup earth/earth-1.toml --replace {options}"))
    bg(f"{II} node earth/earth-1.toml", "earth.log")
    assert wait(lambda: order("status").startswith("earth")), "no status"


node = one()
assert wait(lambda: "healthy" in order("status")), "the island is not healthy"
text = HEAD.format(ZONE, 1).replace(" 3600 600 ", " 2 1 ")
open("hosts.zone", "w").write(text + "$GENERATE 1-200 host$ A 10.0.0.$\n")
rules = "allow-transfer { any; }; allow-update { any; }; notify no;"
bind = named(BIND, f'zone "{ZONE}" {{ type primary; file "hosts.zone"; {rules} }};')
assert wait(lambda: serial(BIND, ZONE) == 1, 20), "BIND does not serve the zone"
print(order(f"primary add {ZONE} {BIND}"))
if not control:
    order("backup earth.backup")
print(order(f"primary remove {ZONE}"))
if control:
    order("backup earth.backup")
add(EARTH, "old1", "old2", "old3", "old4", "old5")
before = serial(EARTH, ZONE)
restore()
wait(lambda: isinstance(serial(EARTH, ZONE), int), 15)
restored = serial(EARTH, ZONE)
print(order(f"primary remove {ZONE}"))
print(order("resume --all"))
add(EARTH, "new1")
updated = serial(EARTH, ZONE)
print(order("status").splitlines()[0])
older = [shown for shown in (restored, updated) if isinstance(shown, int) and shown <= before]
verdict(
    not older,
    f"serial {before} before the restore, {restored} after it, {updated} after the repeated order and an update",
)
