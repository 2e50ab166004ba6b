"""Input: Earth follows corp.earth. from two addresses, both BIND, which copy it from a hidden primary. The first loses its
way to that primary, so it goes on serving serial 1. The second gets serial 2, in which a name has moved, and sends NOTIFY.
REFRESH is 5 s, and the staleness bound 20 s.
Fault: The gateway takes the NOTIFY, but asks the first address, which confirms serial 1. It never asks the second. It
serves the old address as fresh for as long as the first stays behind, with no alarm. A BIND secondary beside it follows at once.
Right: The gateway takes serial 2 from the address that announced it. At the least it marks the zone stale, or raises an alarm.
Promises: P8, and "A second address" in docs/guide/existing-dns.md: both may send NOTIFY. That page also says that both
must serve the same serials, which no operator can ensure while one of them is cut off.
Cause: SoaQueries.ask goes to the second address only if Failover.ask sees the first fail. A NOTIFY's source and serial are not used.
With --control, the first address is down, and not behind.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *

HIDDEN, FIRST, SECOND, PEER, ZONE = (
    "127.0.9.9",
    "127.0.9.1",
    "127.0.9.2",
    "127.0.9.3",
    "corp.earth.",
)
OPTIONS = "recursion no; dnssec-validation no; allow-transfer {{ any; }}; notify explicit; notify-delay 0; min-refresh-time 1; min-retry-time 1; notify-source {0}; transfer-source {0};"


def secondary(ip, primaries, told):
    return bind(
        ip,
        OPTIONS.format(ip),
        f'zone "{ZONE}" {{ type secondary; primaries {{ {primaries}; }}; also-notify {{ {told}; }}; }};',
    )


def publish(number):
    open("corp.zone", "w").write(
        plain(ZONE, f"db A 192.0.2.{number}\n", number).replace("3600 600", "5 2")
    )


one()
publish(1)
hidden = bind(
    HIDDEN,
    OPTIONS.format(HIDDEN),
    f'zone "{ZONE}" {{ type primary; file "{D}/corp.zone"; also-notify {{ {FIRST}; {SECOND}; }}; }};',
)
first = secondary(FIRST, HIDDEN, f"{EARTH}; {PEER}")
secondary(SECOND, HIDDEN, f"{EARTH}; {PEER}")
secondary(PEER, f"{FIRST}; {SECOND}", "127.0.9.4")
assert wait(lambda: all(serial(ip, ZONE) == 1 for ip in (FIRST, SECOND, PEER)))
print(order(f"primary add {ZONE} {FIRST},{SECOND} --stale-after 20"))
assert wait(lambda: serial(EARTH, ZONE) == 1)

if CONTROL:
    end(first)
else:
    must(
        f"nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; add rule ip cut in ip saddr {FIRST} ip daddr {HIDDEN} drop'"
    )
publish(2)
hidden.send_signal(signal.SIGHUP)
assert wait(lambda: serial(SECOND, ZONE) == 2), "the second address never got serial 2"


def warned():
    return bool(ask(EARTH, "db." + ZONE).options) or "primary" in order("status")


followed = wait(lambda: serial(EARTH, ZONE) == 2, 45)
verdict(
    followed or warned(),
    f"the gateway has serial {serial(EARTH, ZONE)} and gives {addresses(EARTH, 'db.' + ZONE)}, "
    f"{'with' if warned() else 'with no'} stale mark or alarm; BIND beside it has serial {serial(PEER, ZONE)}",
)
