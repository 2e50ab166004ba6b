"""Input: A shore and a ship on a short link. The ship holds 20,000 fetched names of the shore's zone. The link fails, unplanned. The shore changes all
those names, which is 4.5 MB. The operator gives `link export ship` at the shore, twice, and `link import` on the ship.
Fault: Every command exits with 0, but the file has under 1 MB, and the ship shows none of the changes, since a zone's held names change serial
together. The rest is exported only after a file has come back from the ship.
Right: The ship shows the shore's serial after the import.
Cause (by reading): `LinkShare.room` gives no room once eight replies of a backlog have gone without a receipt for a planned round trip
(`isReceiptOverdue`), even while a file is being filled. `LinkRoutes.gather` takes the writers' silence for the end, and counts only feeds as lacking.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` has the ship hold the zone whole."""
from link_rig import *

A, B, NAMES = "127.57.1.1", "127.57.9.1", 20_000
link = Link(A, B, 0.05)
shore = Party(
    "shore",
    1,
    [A],
    {"ship": [link.address(B)]},
    records="".join(f"n{n} A 192.0.2.1\n" for n in range(NAMES)),
)
ship = Party("ship", 9, [B], {"shore": [link.address(A)]}, "--replicate shore." if CONTROL else "")
federate([shore, ship], contact("shore", "ship", 0.05))
if not CONTROL:
    open("names", "w").write("".join(f"n{n}.shore.\n" for n in range(NAMES)))
    ship.order("preload names")
assert wait(
    lambda: all(ask(B, f"n{n}.shore.").answer for n in range(NAMES - 1, -1, -101)), 60
), "the names were not fetched"
time.sleep(3)

link.fate = lambda datagram, source: []
shore.update(
    [
        [f'n{n}.shore. 300 IN TXT "{os.urandom(120).hex()}"' for n in range(first, first + 1000)]
        for first in range(0, NAMES, 1000)
    ]
)
saved = serial(A, "shore.")
time.sleep(10)


def give(party, words):
    out = sh(
        f"{II} {words} --server http://{party.ips[0]}:8053 --token-file {party.name}/operator.token; echo exit $?"
    )
    say(f"at {party.name}:", " | ".join(out.splitlines()[-2:]))


def shown():
    reply = ask(B, "n0.shore.")
    return [
        each[0].serial
        for each in reply.authority + reply.additional
        if each.rdtype == dns.rdatatype.SOA
    ][0]


give(shore, "link export ship drive")
give(shore, "link export ship drive")
give(ship, "link import drive")
verdict(
    wait(lambda: shown() == saved, 20),
    f"after the import the shore has serial {saved}, and the ship shows {shown()}",
)
