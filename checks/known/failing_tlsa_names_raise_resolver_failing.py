"""Input: Mars sends mail to 20 domains of one large provider, whose name servers fail every query for `_25._tcp` of its mail hosts. No host asks for
those names, since the hosts' addresses are unsigned, but each comes along as a related name. The resolver answers all else at once.
Fault: Earth raises `resolver-failing` and clears it again, round after round of retries.
Right: No alarm. By docs/reference/alarms.md it means that the resolver fails, and the operator is to check it.
Cause: Fetcher.Look.fail counts the failures of names that have never had an answer, and raises the alarm at the fifth without waiting for the
look at a sound name that it has begun.
--control has those names denied.
Run from the root of a checkout. Exits 1 while the fault is there."""
from reports_rig import *
import dns.rdatatype
import dns.rrset
import socket
import threading

RESOLVER, DOMAINS = "127.0.9.1", [f"firm{n}" for n in range(20)]
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind((RESOLVER, 53))


def serve():
    while True:
        wire, client = server.recvfrom(4096)
        query = dns.message.from_wire(wire)
        reply = dns.message.make_response(query, recursion_available=True)
        name, rtype = query.question[0].name.to_text().lower(), dns.rdatatype.to_text(
            query.question[0].rdtype
        )
        if name.startswith("_25._tcp.") and not CONTROL:
            reply.set_rcode(dns.rcode.SERVFAIL)
        elif rtype == "MX" and name.removesuffix(".example.") in DOMAINS:
            reply.answer.append(
                dns.rrset.from_text(
                    name, 300, "IN", "MX", f"0 {name.split('.')[0]}.mail.provider.example."
                )
            )
        elif rtype == "A" and name[0] != "_":
            reply.answer.append(dns.rrset.from_text(name, 300, "IN", "A", "192.0.2.25"))
        else:
            reply.set_rcode(dns.rcode.NXDOMAIN if name[0] == "_" else dns.rcode.NOERROR)
            reply.authority.append(
                dns.rrset.from_text(
                    "example.", 300, "IN", "SOA", "ns.example. admin.example. 1 3600 600 86400 300"
                )
            )
        server.sendto(reply.to_wire(), client)


threading.Thread(target=serve, daemon=True).start()
federation({"earth.": plain("earth.")}, earth_more="--suffix earth.,.")
order(f"resolver add . {RESOLVER}")
assert wait(lambda: all([ask(MARS, f"{each}.example.", "MX").answer for each in DOMAINS])), sh(
    "tail earth.log mars.log"
)
time.sleep(40)
assert all(
    ask(MARS, f"{each}.mail.provider.example.").answer for each in DOMAINS
), "the mail hosts have not come"
raised = re.findall(r"WARN.*resolver-failing.*", open("earth.log").read())
print(*raised[:1])
verdict(not raised, f"resolver-failing was raised {len(raised)} times in 40 s")
