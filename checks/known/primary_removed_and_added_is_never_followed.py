"""Input: an island was restored once. Later it begins to follow a new zone from BIND. The operator gives `primary remove`
and then the same `primary add`, with no update between them. BIND takes an update.
Wrong: `primary remove` raises the serial by 100 million, so `primary add` is refused. The zone is followed again
only after its removal and `rewind`, which shows an older serial, or after a jump of the serial at BIND.
Right: the zone follows BIND again, as it did before b9a75b71. Promise: X1.
Cause: the island's own leap counted against the primary.
With --control there is no restore. Run from the root of a checkout. Exits 1 while the bug is there."""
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
    node = start_and_resume("earth", EARTH)
    assert node.up, "the gateway did not start again"
    assert wait(lambda: order("status").startswith("earth")), "no status"


node = one()
assert wait(lambda: "healthy" in order("status")), "the island is not healthy"
open("hosts.zone", "w").write(HEAD.format(ZONE, 1).replace(" 3600 600 ", " 2 1 "))
rules = "allow-transfer { any; }; allow-update { any; }; notify no;"
bind = named(BIND, f'zone "{ZONE}" {{ type primary; file "hosts.zone"; {rules} }};')
assert wait(lambda: serial(BIND, ZONE) == 1, 20), "BIND does not serve the zone"
if not control:
    order("backup earth.backup")
    restore()
print(order(f"primary add {ZONE} {BIND}"))
print(order(f"primary remove {ZONE}"))
shown = serial(EARTH, ZONE)
print(order(f"primary add {ZONE} {BIND}"))
add(BIND, "new")
followed = wait(lambda: ask(EARTH, "new." + ZONE).answer, 15)
verdict(
    followed and serial(EARTH, ZONE) > shown,
    f"the island is at serial {serial(EARTH, ZONE)}, and BIND at {serial(BIND, ZONE)}",
)
