"""Input: The island's resolver filters names as Quad9 does: a blocked name gets NXDOMAIN with RA and AA clear. One name is blocked from
the start, and another after Tharsis has fetched it.
Fault: Each denial counts as a failure, "it does not recurse for this island". The first name's ticket stays pending, and Tharsis goes on
giving the second's old address as fresh. After half the staleness bound, a day by default, that is dropped and gives SERVFAIL.
Right: Both names get NXDOMAIN, as through BIND or Unbound.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` sets RA on the denials."""
import sys
import socket
import threading
import dns.flags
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


blocked = {"bad.example."}


def reply_to(name, rtype, reply):
    if name in blocked:
        reply.set_rcode(dns.rcode.NXDOMAIN)
        reply.flags &= ~(0 if CONTROL else dns.flags.RA)
    elif rtype == "A":
        reply.answer.append(dns.rrset.from_text(name, 5, "IN", "A", "192.0.2.1"))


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

        wait_for(
            lambda: values(ask("turned.example.")) == ["192.0.2.1"],
            30,
            "the name that is not yet blocked",
        )
        blocked.add("turned.example.")
        denied = soon(
            lambda: [ask(name).rcode() for name in blocked] == [dns.rcode.NXDOMAIN] * 2, 40
        )
        print(
            "; ".join(
                f"{name} gives {dns.rcode.to_text(ask(name).rcode())} {values(ask(name))}"
                for name in sorted(blocked)
            )
        )
        sys.exit(0 if denied else 1)
