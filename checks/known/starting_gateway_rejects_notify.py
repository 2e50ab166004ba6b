"""Input: An island of three follows shop.earth. at BIND, which sends NOTIFY to one gateway, as the guide allows. That gateway is killed, misses a large `zone add`, and starts again.
  Once it answers lookups, by passing them to a peer, a name is added at BIND.
Fault: It has yet to load its state, so it replies to the NOTIFY with NOTAUTH: the zone "follows no primary here". BIND takes that as final, and the gateway asks for no check later.
  The name is denied, as fresh and with no alarm, until the zone's REFRESH.
Right: The NOTIFY leads to a check, or gets no reply so that BIND sends it again. The script allows 25 s, and tries up to three restarts.
Promises: docs/guide/existing-dns.md, "The leader checks the SOA on NOTIFY" and "send NOTIFY to one or more of them"; N1.
Cause: Refresher.take reads Upstream.source, which is empty until the state is loaded.
Run from the root of a checkout. Exits 1 while the fault is there. With `--control` the name is added once `/healthz` passes."""
import sys

from clients_rig import *

PRIMARY = "127.0.9.53"
tools("named")
nodes = three({"earth.": ""})
away = (leader() + 1) % 3
ip, other = GATEWAYS[away], GATEWAYS[away - 1]
open("shop.zone", "w").write(HEAD.format("shop.earth.", 1))
named(
    PRIMARY,
    f'zone "shop.earth" {{ type primary; file "shop.zone"; allow-update {{ any; }}; allow-transfer {{ any; }};\n'
    f"  notify explicit; notify-delay 0; notify-source {PRIMARY}; also-notify {{ {ip}; }}; }};",
)
assert wait(lambda: serial(PRIMARY, "shop.earth.") == 1), "BIND did not start"
order(f"primary add shop.earth. {PRIMARY}")
assert wait(lambda: serial(other, "shop.earth.") == 1), "the zone was not copied"

for turn in range(1, 4):
    nodes[away].kill()
    nodes[away].wait()
    open("bulk.zone", "w").write(
        HEAD.format(f"bulk{turn}.earth.", 1) + "$GENERATE 1-500000 host$ A 10.1.1.1\n"
    )
    assert "Added" in order("zone add bulk.zone", ip=other)
    nodes[away] = launch(away)
    assert wait(
        lambda: ask(ip, "earth.", "SOA", timeout=0.2).answer, 60
    ), "the gateway did not come back"
    if "--control" in sys.argv:
        assert wait(lambda: get(ip, "/healthz"), 60)
    update = dns.update.UpdateMessage("shop.earth.")
    update.add(f"new{turn}", 300, "A", "10.0.0.1")
    assert dns.query.tcp(update, PRIMARY, 5).rcode() == 0
    if not wait(lambda: ask(other, f"new{turn}.shop.earth.").answer, 25):
        verdict(
            False,
            f"25 s after restart {turn} the name is denied: serial {serial(other, 'shop.earth.')} here, {serial(PRIMARY, 'shop.earth.')} at the primary",
        )
    assert wait(lambda: get(ip, "/healthz"), 60)
verdict(True, "after each of 3 restarts, the new name was served")
