"""Input: Earth, a relay and Tharsis, which holds `earth.` whole. The relay's link to Tharsis fails. Earth saves a change, which it hands to the relay.
The operator follows "Carry the traffic on a drive": `link export tharsis` at Earth, `link import` at Tharsis, and a file back. That is done twice,
with one more change before each trip.
Fault: Every command exits with 0, but Tharsis applies none of the changes. A file has only what Earth has not yet handed to the relay, which is
nothing while that first hop works. Whatever later files bring waits behind that gap, so no number of trips helps.
Right: Tharsis shows Earth's serial after the trips.
Cause (by reading): `Courier.Load.writeTo` copies only `Custody`, from which a hop's report has released the packets. It does not read the outbox, which
has every fragment that is unacknowledged from end to end. `LinkRoutes.gather` counts such a zone as sent, so `Interisland-Lacking` is 0.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` also cuts Earth's link to the relay, so the relay is given nothing."""
from link_rig import *

E, R, T = "127.44.1.1", "127.44.2.1", "127.44.4.1"
up, down = Link(E, R, 0.05), Link(R, T, 0.05, 5557)
earth = Party("earth", 1, [E], {"orbiter": [up.address(R)]})
orbiter = Party(
    "orbiter", 2, [R], {"earth": [up.address(E)], "tharsis": [down.address(T)]}, relay=True
)
tharsis = Party("tharsis", 4, [T], {"orbiter": [down.address(R)]}, "--replicate earth.")
federate(
    [earth, orbiter, tharsis],
    contact("earth", "orbiter", 0.05) + contact("orbiter", "tharsis", 0.05),
)
assert (
    tharsis.seconds_until("earth.", earth.add_host(), 60) is not None
), "no change flows by the link"
time.sleep(3)

for link in (up, down) if CONTROL else (down,):
    link.fate = lambda datagram, source: []


def carry(writer, reader):
    for party, words in (
        (writer, f"link export {reader.name} drive"),
        (reader, "link import drive"),
    ):
        out = sh(
            f"{II} {words} --server http://{party.ips[0]}:8053 --token-file {party.name}/operator.token; echo exit $?"
        )
        say(f"at {party.name}:", " | ".join(out.splitlines()[-2:]))


for trip in (1, 2):
    saved = earth.add_host()
    time.sleep(3)
    carry(earth, tharsis)
    took = tharsis.seconds_until("earth.", saved, 10)
    say(f"trip {trip}: Earth has serial {saved}, and Tharsis", serial(T, "earth."))
    carry(tharsis, earth)
verdict(
    took is not None, f"after two trips Earth has serial {saved}, and Tharsis {serial(T, 'earth.')}"
)
