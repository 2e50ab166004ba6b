"""Input: Tharsis holds an outside name with a TTL of 5 s. The name moves to a new address, and to servers that fail AAAA queries,
so the resolver gives the new A record and SERVFAIL for AAAA.
Fault: The new address is thrown away with the failed type, and Tharsis goes on giving the old one as fresh. After half the staleness
bound, a day by default, the name is dropped and refused, though A never failed. A name that is new with the same replies gets its address.
Right: Tharsis gives the new address, as BIND and Unbound do. docs/guide/existing-dns.md: a name is "pushed when it changes".
Run from the root of a checkout. Exits 1 while the fault is there. `--control` lets AAAA work."""
import sys
import socket
import threading
import dns.rcode
import dns.rrset
from lab import *

CONTROL = "--control" in sys.argv


def order(lab, *words):
    return subprocess.run(
        [PRODUCT, *map(str, words), "--dir", lab.folder, "--island", "earth"],
        capture_output=True,
        text=True,
        timeout=60,
    )


def soon(check, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with suppress(*NO_REPLY):
            if check():
                return True
        time.sleep(0.2)
    return False


def resolver(reply_to):
    """Serves on a free UDP port, and gives its address."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 0))

    def serve():
        while True:
            wire, client = server.recvfrom(4096)
            query = dns.message.from_wire(wire)
            reply = dns.message.make_response(query, recursion_available=True)
            reply_to(
                query.question[0].name.to_text(),
                dns.rdatatype.to_text(query.question[0].rdtype),
                reply,
            )
            server.sendto(reply.to_wire(), client)

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{server.getsockname()[1]}"


OLD, NEW = "192.0.2.1", "192.0.2.2"
address = OLD


def reply_to(name, rtype, reply):
    if rtype == "A":
        reply.answer.append(dns.rrset.from_text(name, 5, "IN", "A", address))
    elif rtype == "AAAA" and address == NEW and not CONTROL:
        reply.set_rcode(dns.rcode.SERVFAIL)


with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1)
        | {"suffixes": ["earth.", "."]},
        "tharsis": island("tharsis.", [], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.1)]) as lab:
        need(
            order(lab, "resolver", "add", ".", resolver(reply_to), "--min-ttl", 5).returncode == 0,
            "resolver add failed",
        )

        def ask(name):
            return lab.ask(lab.nodes("tharsis")[0], name)

        wait_for(lambda: values(ask("held.example.")) == [OLD], 30, "the first address")
        address = NEW
        ask("fresh.example.")
        moved = soon(lambda: values(ask("held.example.")) == [NEW], 40)
        print(
            f"the resolver gives {NEW}; the held name gives {values(ask('held.example.'))}, and a new one {values(ask('fresh.example.'))}"
        )
        sys.exit(0 if moved else 1)
