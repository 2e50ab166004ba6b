"""Input: BIND and Knot are secondaries of library.earth. The operator sets an override for the name library.earth.
itself (an address for its web site), and then updates the zone.
Fault: The gateway denies the type SOA at the overridden apex, also to a secondary's signed SOA query. Both servers take
that for a broken primary and never ask for a transfer again: they serve the old serial until the zone expires. NOTIFY is
acknowledged, and the gateway says that it is healthy.
Right: The secondaries follow the update. An override "reaches no other island and no transfer".
Promises: X5 and A9. Cause: Walk.run looks in the overrides for every type, and Overrides.check lets an apex be overridden.
With --control the override is for www.library.earth. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *

tools("named", "knotd")
BIND, KNOT, ZONE = "127.0.2.1", "127.0.2.2", "library.earth."
one({"earth.": "", ZONE: "@ A 192.0.2.80\nwww A 192.0.2.80\n"})
algorithm, owner, secret = keytext().split(":")
named(
    BIND,
    f'key "{owner}" {{ algorithm {algorithm}; secret "{secret}"; }};\n'
    f'zone "{ZONE}" {{ type secondary; primaries {{ {EARTH} key "{owner}"; }}; notify no; }};',
)
open("knot.conf", "w").write(
    f"server:\n  rundir: {D}\n  listen: {KNOT}@53\nlog:\n  - target: stdout\n    any: info\ndatabase:\n  storage: {D}\n"
    f"key:\n  - id: {owner}\n    algorithm: {algorithm}\n    secret: {secret}\n"
    f"remote:\n  - id: gateway\n    address: {EARTH}@53\n    key: {owner}\n"
    f"acl:\n  - id: told\n    key: {owner}\n    action: notify\n"
    f"zone:\n  - domain: {ZONE}\n    storage: {D}\n    master: gateway\n    acl: told\n"
)
bg("knotd -c knot.conf", "knot.log")
for ip in (BIND, KNOT):
    order(f"secondary add {ip} {ZONE} --key {owner}")


def update(host):
    message = dns.update.UpdateMessage(ZONE, keyring=key())
    message.add(host, 300, "A", "192.0.2.9")
    assert dns.query.tcp(message, EARTH, 5).rcode() == 0


def both_at(number):
    return all(serial(ip, ZONE) == number for ip in (BIND, KNOT))


assert wait(lambda: both_at(1), 20), sh("tail named.log knot.log")
update("first")
assert wait(lambda: both_at(2), 20), "the secondaries do not follow even with no override"
print(order(f"override set {'www.' if '--control' in sys.argv else ''}{ZONE} 'A 10.4.0.80'"))
update("second")
right = wait(lambda: both_at(3), 30)
print(sh("tail -n 2 named.log knot.log"))
print(order("status").splitlines()[0])
verdict(
    right,
    f"the gateway is at serial 3; BIND is at {serial(BIND, ZONE)} and Knot at {serial(KNOT, ZONE)}",
)
