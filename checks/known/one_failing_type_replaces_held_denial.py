"""Input: Mars holds an outside name that does not exist. The resolver goes on denying it for A, which it has in its cache, but
gives SERVFAIL for the other types for some seconds, as it does when its uplink is down.
Fault: After the fourth such look the failure is stored and pushed, under a new serial. The name now "exists": A gets NOERROR in
place of NXDOMAIN, the other types get SERVFAIL, and the zone's age goes back to nil as if the resolver had confirmed it.
Right: The held denial stays, and the zone ages.
Promises: X6 and X7. Cause: Fetcher.fault knows a held name by its KNOWN_TYPES record, which an ABSENT verdict lacks, so it gives
that name only the PATIENCE of a new one; Inquiry.join then makes EXISTS of denials and failures alone.
With --control the resolver fails for A too. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import socket
import threading
import dns.rcode
import dns.rrset

NAME, failing = "gone.example.com.", threading.Event()


def serve(resolver):
    while True:
        wire, client = resolver.recvfrom(4096)
        query = dns.message.from_wire(wire)
        reply = dns.message.make_response(query, recursion_available=True)
        if failing.is_set() and (
            query.question[0].rdtype != dns.rdatatype.A or "--control" in sys.argv
        ):
            reply.set_rcode(dns.rcode.SERVFAIL)
        else:
            reply.set_rcode(dns.rcode.NXDOMAIN)
            reply.authority.append(
                dns.rrset.from_text("example.com.", 3, "IN", "SOA", "ns. admin. 1 1 1 1 3")
            )
        resolver.sendto(reply.to_wire(), client)


with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1)
        | {"suffixes": ["earth.", "."]},
        "mars": island("mars.", [], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "mars", 0.05)]) as lab:
        earth, mars = (lab.nodes(name)[0] for name in islands)
        resolver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        resolver.bind(("127.0.0.1", 0))
        threading.Thread(target=serve, args=(resolver,), daemon=True).start()
        order = f"/v1/admin/resolvers/add?zone=.&address=127.0.0.1:{resolver.getsockname()[1]}&min_ttl_s=3"
        code, reply = http(
            earth["http"] + order, b"", Authorization="Bearer " + lab.endpoints["token"]
        )
        need(code == 200, f"no verdict: {reply}")
        time.sleep(2)

        def codes():
            return [
                dns.rcode.to_text(lab.ask(mars, NAME, rtype).rcode()) for rtype in ("A", "AAAA")
            ]

        wait_for(lambda: codes() == ["NXDOMAIN"] * 2, 20, "the denial")
        failing.set()
        time.sleep(20)
        age = http(f"{earth['http']}/v1/lookup?name={NAME}")[1]["age_s"]
        print(
            f"after 20 s of failures, Mars gives {' and '.join(codes())} for A and AAAA of a name that it held as NXDOMAIN; the age is {age} s"
        )
        sys.exit(0 if codes() == ["NXDOMAIN"] * 2 else 1)
