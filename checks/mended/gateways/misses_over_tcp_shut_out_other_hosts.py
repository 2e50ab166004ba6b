"""Input: Three gateways of one core take 20,000 local lookups a second by UDP, a few by TCP, and six updates a second. For 15 s one host
  without a key asks a follower for 30,000 new remote names a second, over 200 TCP connections. That is within the limits for one address.
Fault: That gateway refuses most of the other hosts' TCP lookups of a local name, and up to half of their UDP lookups. No gateway fails.
  A host that asks much faster is thinned by Floods, and does no harm unless the gateway is already behind.
Right: That host's misses may be refused or wait. The gateway refuses at most 5% of the others' lookups of either kind.
Cause (by reading): The flood puts the gateway behind, and it then passes lookups to a peer. Only HandOver, for UDP, gives misses a room of their own
  and shares it by address. TcpWorker.lookUp gives all 4,096 places of `handedOver` to whoever comes, and refuses the next at once.
  RequestDispatcher.pass puts those misses into the queue for held names, where Passing.isFull then fails the UDP lookups too.
With --control that host asks for held names in the same way. Needs root, cc, dnsperf and four cores. Run from the root of a checkout.
Exits 1 while the fault is there."""
from peak_rig import *

tools("dnsperf")
gateways, load = island(names=60_000)
others = Others(gateways, http_update=2, tcp_lookup=5)
flood = Load(load.cores[:1], 60_000, 1)
flood.set(rate=2000, misses=1000)
open("names", "w").write(
    "".join(
        f"h{i % 60_000:010}.mars A\n" if CONTROL else f"z{i}.earth A\n" for i in range(2_000_000)
    )
)
load.run(15, rate=20_000)  # so that no code is cold
flood.set(rate=0)
before = load.run(4)
assert load.share(*before) > 0.98, "the gateways do not carry 20,000 lookups a second"
target, began = roles(gateways)[1], now()
said = sh(
    f"taskset -c {load.cores[-1]} dnsperf -m tcp -s {target.ip} -a 127.9.0.1 -d names -c 200 -q 20000 -Q 30000 -l 15 | grep 'per second\\|Response codes'"
)
ended = began + 15
time.sleep(6)
others.stop()
print("that host:", *said.split())
assert "per second" in said, "dnsperf did not run"
for n in range(0, 18, 3):
    print(
        f"{n:2} s: {line(load, began + n, began + n + 3)} | {others.brief(began + n, began + n + 3, target)}"
    )
assert load.kept_up(began, ended), "the generator fell behind"
seen, rows = load.between(began, ended), others.of("tcp_lookup", began, ended, target)
udp, tcp = seen[f"no{target.number}"] / (seen["offered"] / 3), sum(
    not row[4] for row in rows
) / len(rows)
verdict(
    max(udp, tcp) <= 0.05 and not seen["wrong"] + seen["older"],
    f"{target.name} refused {udp:.0%} of the others' UDP lookups, and failed {tcp:.0%} of their TCP lookups",
)
