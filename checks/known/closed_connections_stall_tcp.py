"""Input: A zone lists 1,500 DNS-SD printers at one name, so its answer takes about 60 KB. One host with no key opens 250
TCP connections, which is within the limits, sends 256 queries for that name on each, and closes them a second later.
Fault: Nobody else's TCP lookup or update is answered for many seconds after the host has gone.
Right: Other lookups go on, and nothing is worked out for a connection that is closed.
Promises: L2 and N13.
Cause: TcpWorker.finish answers a whole batch, of up to 256 requests from each connection, before it reads or writes for
anyone, and does not skip the requests of a connection that has been closed or dropped.
With --control, the queries are for a name with one address.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import socket
from lab import *

question = ("ns.earth.", "A") if "--control" in sys.argv else ("_ipp._tcp.earth.", "PTR")
with scratch() as f:
    printers = (f"_ipp._tcp PTR printer-in-room-{i:04}-north._ipp._tcp" for i in range(1500))
    with lab_up(
        f, {"earth": island("earth.", [write_zone(f, "earth.", *printers)], nodes=1)}
    ) as lab:
        node = lab.nodes("earth")[0]
        query = dns.message.make_query(*question).to_wire()
        connections = [
            socket.create_connection(("127.0.0.1", port(node)), 5, ("127.0.0.9", 0))
            for _ in range(250)
        ]
        time.sleep(1)
        for each in connections:
            with suppress(OSError):
                each.sendall((len(query).to_bytes(2, "big") + query) * 256)
        time.sleep(1)
        for each in connections:
            each.close()
        waits = []
        for _ in range(8):
            began = time.monotonic()
            with suppress(*NO_REPLY):
                dns.query.tcp(dns.message.make_query("ns.earth.", "A"), "127.0.0.1", 15, port(node))
            waits.append(time.monotonic() - began)
        print(
            f"after the host had gone, 8 TCP lookups of another host waited {sum(waits):.1f} s in all"
        )
        sys.exit(1 if sum(waits) > 3 else 0)
