"""Input: a once-restored island follows a zone from BIND. The operator gives `primary remove`, and the same `primary add`.
Wrong: the order stood, though the zone could not be followed, and BIND's new name was denied (KW4).
Right: the order is refused, the zone stays the island's own, and the refusal's advice works.
Run from the root of a checkout. Exits 1 while the bug is there."""
from rig import *

tools("named")
BIND = "127.0.2.1"
ZONE = "hosts.earth."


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
order("backup earth.backup")
restore()
print(order(f"primary add {ZONE} {BIND}"))
print(order(f"primary remove {ZONE}"))
shown = serial(EARTH, ZONE)
reply = order(f"primary add {ZONE} {BIND}")
print(reply)
refused = "own zone" in reply and ZONE not in order("primary list") and serial(EARTH, ZONE) == shown
add(BIND, "new")
for words in (f"zone remove {ZONE}", f"primary add {ZONE} {BIND}"):
    print(order(words))
denied = ask(EARTH, "new." + ZONE).rcode() == 3
print(order(f"rewind {ZONE}"))
followed = bool(wait(lambda: ask(EARTH, "new." + ZONE).answer, 15))
verdict(refused and not denied and followed, f"{refused=}, {denied=}, {followed=}")
