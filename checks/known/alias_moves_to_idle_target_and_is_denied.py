"""Input: Tharsis, 10 light minutes from Earth, uses the outside name www.shop.example. It is an alias of blue.cdn.example., and every TTL is 60 s.
  The shop moves it to green.cdn.example., and deletes blue. Three days later it makes blue anew, and moves the alias back. At the resolver, the name has an address at every moment.
Fault: Earth still holds blue, as denied. Nobody uses it, so it is looked up only every 12 hours. A held target counts as fetched, so Earth pushes the moved alias at once,
  though the very reply that showed the move had blue's address. Tharsis gives NXDOMAIN for a name in steady use, as fresh, until its report of use has made a round trip.
  If the contact ends meanwhile, that lasts until the next one. Had blue kept its name and changed its address, hosts would get the former address.
Right: Every lookup gives green's address or blue's new one, as through any resolver.
Promises: X15 ("the old one is served until the new target has been fetched"), X11 and B1.
Cause: AliasTarget.poll ends as soon as Outside.missingFrom finds the target held, however long ago its TTL ran out, and nothing calls Fetcher.used for it.
Run from the root of a checkout. Exits 1 while the fault is there. With `--control` the alias moves to a name that it never had."""
import sys

import collections
import socket
import threading
import dns.rcode
import dns.rrset
from lab import *

WWW, SPEED = "www.shop.example.", 120
target, addresses, asked = (
    "blue.cdn.example.",
    {"blue.cdn.example.": "192.0.2.1"},
    collections.Counter(),
)
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 0))


def serve():
    while True:
        wire, client = server.recvfrom(4096)
        query = dns.message.from_wire(wire)
        reply = dns.message.make_response(query, recursion_available=True)
        name, wants_address = (
            query.question[0].name.to_text(),
            query.question[0].rdtype == dns.rdatatype.A,
        )
        asked[name] += wants_address
        if name == WWW:
            reply.answer.append(dns.rrset.from_text(name, 60, "IN", "CNAME", name := target))
        if name in addresses and wants_address:
            reply.answer.append(dns.rrset.from_text(name, 60, "IN", "A", addresses[name]))
        else:
            reply.set_rcode(dns.rcode.NOERROR if name in addresses else dns.rcode.NXDOMAIN)
            reply.authority.append(
                dns.rrset.from_text(
                    "example.", 60, "IN", "SOA", "ns.example. admin.example. 1 60 60 60 60"
                )
            )
        server.sendto(reply.to_wire(), client)


threading.Thread(target=serve, daemon=True).start()
sys.excepthook = lambda kind, error, _: (print("no verdict:", kind.__name__, error), os._exit(2))

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1)
        | {"suffixes": ["earth.", "."]},
        "tharsis": island("tharsis.", [write_zone(f, "tharsis.")], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 600)], speed=SPEED) as lab:
        subprocess.run(
            [
                PRODUCT,
                "resolver",
                "add",
                ".",
                f"127.0.0.1:{server.getsockname()[1]}",
                "--dir",
                lab.folder,
                "--island",
                "earth",
            ],
            check=True,
            capture_output=True,
        )

        def look():
            return lab.ask(lab.nodes("tharsis")[0], WWW)

        def until(check, what, seconds=60):
            end = time.monotonic() + seconds
            while not check(look()):
                assert time.monotonic() < end, what
                time.sleep(0.05)

        until(lambda reply: "192.0.2.1" in values(reply), "the name was not fetched")
        addresses["green.cdn.example."], target = "192.0.2.2", "green.cdn.example."
        until(lambda reply: "192.0.2.2" in values(reply), "the first move did not arrive")
        del addresses["blue.cdn.example."]
        time.sleep(8)

        lab.run("skip", "--to", 3 * DAY)
        looks = asked[WWW]
        until(
            lambda reply: asked[WWW] >= looks + 4 and not errors(reply),
            "the name is not refreshed as one in use",
        )

        back = "red.cdn.example." if "--control" in sys.argv else "blue.cdn.example."
        addresses[back], target = "192.0.2.3", back
        wrong = []

        def judge(reply):
            if not {"192.0.2.2", "192.0.2.3"} & set(values(reply)):
                wrong.append(
                    (time.monotonic(), dns.rcode.to_text(reply.rcode()), bool(errors(reply)))
                )
            return "192.0.2.3" in values(reply)

        until(judge, "the second move did not arrive")
        if wrong:
            print(
                f"{len(wrong)} lookups of a name in use got {'/'.join(sorted({each[1] for each in wrong}))}, {sum(each[2] for each in wrong)} of them marked, "
                f"over {(wrong[-1][0] - wrong[0][0]) * SPEED / 60:.0f} minutes of mission time"
            )
        else:
            print("every lookup gave the old address or the new one")
        sys.exit(1 if wrong else 0)
