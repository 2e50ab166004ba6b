"""Input: A shore sends to a ship by satellite, 0.3 s away. The ship answers on the same link, and has a second way back, by a relay that only takes from it.
The ship's satellite transmitter fails, so the shore finds the link silent. The operator then does the right thing, and gives a plan without that direction.
The new plan reaches the ship and the relay.
Fault: The shore sends the ship no update and no reply ever again, until its leader is restarted, though the plan has a route each way and both work.
Right: A link with no way back "cannot be found silent". Packets are sent once and left to their source, so the update arrives.
Promises: B14, F1 ("if some planned route works each way"), O5. docs/design/links.md, "Routing".
Cause: Only `HopSender.answered` ends a silence, and only the neighbour's answer on that very link calls it. `HopSender.planChanged` keeps the silence,
and `HopSender.next` holds all but notices on a silent short hop.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` gives the same plan before the transmitter fails."""

from link_rig import *

A, R, B, PATIENCE = "127.43.1.1", "127.43.2.1", "127.43.9.1", 90
link = Link(A, B, 0.3)
shore = Party("shore", 1, [A], {"ship": [link.address(B)], "mast": [R]})
mast = Party("mast", 2, [R], {"shore": [A], "ship": [B]}, relay=True)
ship = Party("ship", 9, [B], {"shore": [link.address(A)], "mast": [R]}, "--replicate shore.")
way_back = contact("ship", "mast", 0.05, 64_000, both=False) + contact(
    "mast", "shore", 0.05, 64_000
)
federate([shore, mast, ship], contact("shore", "ship", 0.3, 512_000) + way_back)
assert (
    ship.seconds_until("shore.", shore.add_host(), 60) is not None
), "no change flows even before the fault"


def replace_plan():
    open("plan.toml", "w").write(contact("shore", "ship", 0.3, 512_000, both=False) + way_back)
    say(shore.order("plan replace plan.toml"))

    def knows():
        return not re.search(
            r'from = "ship"\nto = "shore"|from = "shore"\nto = "ship"\nboth_ways = true',
            ship.order("party export"),
        )

    assert wait(knows, 40), "the new plan does not reach the ship"


if CONTROL:
    replace_plan()
link.fate = lambda datagram, source: [(0, datagram)] if source == A else []
shore.add_host()
if not CONTROL:
    assert wait(lambda: "link-silent" in shore.alarms(), 60), "the link is not found silent"
    replace_plan()
took = ship.seconds_until("shore.", shore.add_host(), PATIENCE)
say("alarms at the shore:", shore.alarms(), "on the ship:", ship.alarms())
verdict(
    took is not None,
    "under the new plan an update "
    + (f"took {took} s" if took is not None else f"had not reached the ship after {PATIENCE} s"),
)
