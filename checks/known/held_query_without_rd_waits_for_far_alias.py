"""With wait_for_reply_s, a query without RD gets SERVFAIL though its reply came in time.

Input: a ship has wait_for_reply_s = 3 and a round trip of 0.4 s to headquarters. alias.hq. is a CNAME for a name on Mars, ten light minutes away.
A host asks the ship for alias.hq. A without RD, so the answer is the CNAME alone, and needs only headquarters' reply.
Fault: the reply comes within a second, and the same query from another host is then answered. The first is held for the whole wait, and gets SERVFAIL.
Right: the first query gets the CNAME when the reply comes.
Promises: T14; docs/reference/misses.md, "Waiting for a reply".
Cause: HeldMisses.release looks the name up with Lookup.answer, which always follows aliases across zones. It is not told of the query's RD flag.
--control makes the alias point to a name in headquarters' own zone."""
from rig import *
import lab as L

target = "ns.hq." if "--control" in sys.argv else "ns.mars."
L.PRODUCT = PRODUCT
islands = {
    name: L.island(
        name + ".",
        [
            L.write_zone(
                D, name + ".", *[f"alias{n} CNAME {target}" for n in range(3) if name == "hq"]
            )
        ],
        nodes=1,
    )
    for name in ("hq", "ship", "mars")
}

with L.lab_up(D, islands, [L.contact("hq", "ship", 0.2), L.contact("hq", "mars", 600)]) as lab:
    ship, config = lab.nodes("ship")[0], lab.folder / "ship-1/node.toml"
    config.write_text("wait_for_reply_s = 3\n" + config.read_text())
    numbers = iter(range(1000))
    assert wait(
        lambda: lab.ask(ship, f"warm{next(numbers)}.hq.", timeout=5).rcode() == 3
    ), "no miss was held until its reply"

    def timed(name):
        query, began = dns.message.make_query(name, "A", use_edns=0, flags=0), time.monotonic()
        return dns.query.udp(query, "127.0.0.1", 6, L.port(ship)), time.monotonic() - began

    first = [timed(f"alias{n}.hq.") for n in range(3)]
    assert all(
        target in L.values(timed(f"alias{n}.hq.")[0]) for n in range(3)
    ), "the replies never came"
answered = sum(target in L.values(reply) for reply, _ in first)
verdict(
    answered >= 2,
    f"{answered} of 3 first tries were answered: "
    + ", ".join(f"{dns.rcode.to_text(r.rcode())} after {s:.1f} s" for r, s in first),
)
