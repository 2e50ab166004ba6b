"""Input: A shore and a ship with `max_bytes_per_day = 140000`, on a tunnel that drops datagrams of over 1,420 bytes. The shore lists the ship's own
address, but the ship's bundles come from another, as behind a NAT or after a move. Small changes flow. The shore then saves a change of 2 kB.
Fault: That change never arrives, nor does any after it. The shore sends its first fragments again and again until the day's cap is used up.
Right: The shore splits the packet, and the change arrives within a minute or two.
Promises: B14, Y15, R20.
Cause: `UdpConvergenceLayer.targets` sends each datagram to both the learnt and the listed address, and `Budget.spend` pays for both. Under a cap of about
150 kB a sender may be only 2,200 bytes ahead of its record, which allows for one copy of a bundle. So the last fragments of a full one are refused each time.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` lists the address that the ship's bundles come from."""

from link_rig import *

A, B, PATIENCE = "127.43.1.1", "127.43.9.1", 120
link = Link(A, B, 0.3)
link.fate = lambda datagram, source: [(0, datagram)] if len(datagram) + 28 <= 1420 else []
shore = Party("shore", 1, [A], {"ship": [link.address(B) if CONTROL else "127.43.9.99"]})
ship = Party("ship", 9, [B], {"shore": [link.address(A)]}, "--replicate shore.")
federate([shore, ship], contact("shore", "ship", 0.3, 512_000, more="max_bytes_per_day=140000"))
assert (
    ship.seconds_until("shore.", shore.add_host(), 60) is not None
), "not even a small change flows"


def sent():
    return shore.status(A)["post"]["neighbours"][0]["sent_bytes"]


before = sent()
took = ship.seconds_until("shore.", shore.add_bulk(2), PATIENCE)
say("alarms at the shore:", shore.alarms())
verdict(
    took is not None,
    "a change of 2 kB "
    + (f"took {took} s" if took is not None else f"had not arrived after {PATIENCE} s")
    + f", and the shore tried to send {sent() - before} bytes",
)
