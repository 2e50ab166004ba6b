"""Input: Earth's zone delegates corp.earth., and Earth has a resolver for the root that knows www.corp.earth. Phobos
holds earth. whole by way of the hub Luna, so it has never had a message from Earth itself. A host at Phobos looks the name up.
Fault: Each ticket is answered `refused` at once, no request is sent, and DNS lookups give SERVFAIL for ever. Partials.want
takes an origin that it has not heard from for one of version 0.1, which "would only repeat the delegation", and does not
ask it. Only a miss for some other name of Earth's ends this.
Right: The name is fetched through the resolver.
Promise: B6 and T8 (`refused` only if the origin has no zone), D4 and docs/reference/dns.md (a delegation, with RD set).
--control first misses another name of Earth's. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import socket
import threading
import dns.flags
import dns.rrset

server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 0))


def resolve():
    for _ in range(10_000):
        wire, client = server.recvfrom(4096)
        reply = dns.message.make_response(
            query := dns.message.from_wire(wire), recursion_available=True
        )
        if query.question[0].rdtype == dns.rdatatype.A:
            reply.answer.append(
                dns.rrset.from_text(query.question[0].name, 300, "IN", "A", "10.7.7.7")
            )
        else:
            reply.authority.append(dns.rrset.from_text(".", 300, "IN", "SOA", "a. b. 1 1 1 1 300"))
        server.sendto(reply.to_wire(), client)


threading.Thread(target=resolve, daemon=True).start()
with scratch() as f:
    earth = island(
        "earth.",
        [write_zone(f, "earth.", "corp NS ns.elsewhere.example."), write_zone(f, "library.earth.")],
        nodes=1,
    )
    earth["suffixes"].append(".")
    islands = {
        "earth": earth,
        "luna": island("luna.", [], nodes=1),
        "phobos": island("phobos.", [], ["earth."], nodes=1),
    }
    with lab_up(
        f, islands, [contact("earth", "luna", 0.05), contact("luna", "phobos", 0.1)]
    ) as lab:
        url = lab.nodes("phobos")[0]["http"]
        code, reply = http(
            f"{lab.nodes('earth')[0]['http']}/v1/admin/resolvers/add?zone=.&address=127.0.0.1:{server.getsockname()[1]}",
            b"",
            Authorization="Bearer " + lab.endpoints["token"],
        )
        need(code == 200, f"no verdict: {reply}")
        wait_for(
            lambda: values(lab.ask(lab.nodes("luna")[0], "www.corp.earth.")),
            30,
            "no verdict: the name at Luna",
        )
        wait_for(
            lambda: http(url + "/v1/status")[1]["feeds"]["origins"][0]["zones_listed"] == 3,
            30,
            "no verdict: the zone list at Phobos",
        )
        if "--control" in sys.argv:
            wait_for(
                lambda: values(lab.ask(lab.nodes("phobos")[0], "ns.library.earth.")),
                30,
                "no verdict: another miss",
            )
        for _ in range(10):
            code, reply = http(url + "/v1/lookup?name=www.corp.earth")
            time.sleep(2)
        inbox = [
            each["status"]
            for each in http(url + "/v1/inbox")[1]["answers"]
            if each["name"] == "www.corp.earth."
        ]
        print(
            f"after 20 s the lookup gives {code}, its tickets were answered {inbox}, and Phobos has sent {http(url + '/v1/status')[1]['requests_sent']} requests"
        )
        sys.exit(0 if code == 200 and "refused" not in inbox else 1)
