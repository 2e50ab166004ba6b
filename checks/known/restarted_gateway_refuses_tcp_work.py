"""Input: An island of three has a name with 12 kB of TXT records, and a secondary. One gateway is killed, misses a large `zone add`, and starts again.
  As soon as it answers lookups, by passing them to a peer, a host asks it for that name and a secondary asks it for a transfer.
Fault: Over UDP the host is told to use TCP, and over TCP it is refused at once. So is the transfer, just after the SOA query that prompted it was answered.
  A gateway that is merely behind makes both wait for its view.
Right: A gateway that answers lookups gives the large answer and the transfer too, or has them wait up to 5 s for its view.
Promises: A11, A13 and A15; docs/reference/transfers.md, which refuses a transfer only with no majority or a zone that is catching up.
Cause: Fence.answerFor sends no answer of over 8 KiB, and transfers are never passed. Both then call Fence.read, and Reads.submit fails at once while Register.offer is null.
Run from the root of a checkout. Exits 1 while the fault is there. With `--control` the clients wait until `/healthz` passes."""
import sys

from clients_rig import *
import dns.xfr

nodes = three({"earth.": "".join(f'large TXT "{n:0200d}"\n' for n in range(60))})


def large(ip):
    return ask(ip, "large.earth.", "TXT", timeout=8).answer


def transfer(ip):
    try:
        return list(
            dns.query.xfr(
                ip,
                "earth.",
                keyring={key().name: key()},
                keyname=key().name,
                keyalgorithm=key().algorithm,
                lifetime=8,
            )
        )
    except dns.xfr.TransferError:
        return None


assert large(EARTH) and transfer(EARTH), "they fail even before the restart"
for turn in range(3):
    away = (leader() + 1) % 3
    ip, other = GATEWAYS[away], GATEWAYS[away - 1]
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
    refused = []
    for work in (large, transfer):
        began = time.monotonic()
        if not work(ip) and time.monotonic() - began < 2 and ask(ip, "earth.", "SOA").answer:
            refused.append(work.__name__)
    if refused:
        verdict(
            False,
            f"between two answered lookups, the restarted gateway at once refused: {', '.join(refused)}",
        )
    assert wait(lambda: get(ip, "/healthz"), 60)
verdict(True, "after each of 3 restarts, the large answer and the transfer came")
