"""Input: A shore and a ship on a short link with `max_bytes_per_day = 16000`. The ship's own changes, which the shore holds, take three quarters of its
cap, and its hosts' misses the rest. It raises `link-capped`. The shore, whose last reply the ship could not report, raises `link-silent`.
The operator follows the remedy of `link-capped`, and raises the cap with `plan replace` at the shore, which is the authority.
Fault: The shore never sends the new plan, though it may send, and the ship hears all that it does. The ship stays mute under the old cap, and its changes
and tickets wait, until the next day.
Right: The ship gets the new plan, and its changes reach the shore, within about a minute.
Cause (by reading): a ship whose cap is spent answers no invitation (`Transmitter.sendOne`). So the shore's hop stays at `Backlog.Hold.INVITED`, under
which `Gossip.due` writes no notice for a leaf, and `HopSender.next` sends none.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves the misses out, so the ship has a quarter of its cap left."""
from link_rig import *

A, B, PATIENCE = "127.58.1.1", "127.58.9.1", 70
link, spent = Link(A, B, 0.3), {A: 0, B: 0}


def count(datagram, source):
    spent[source] += len(datagram) + 28
    return [(0, datagram)]


link.fate = count
shore = Party(
    "shore",
    1,
    [A],
    {"ship": [link.address(B)]},
    "--replicate ship.",
    "".join(f"n{n} A 192.0.2.1\n" for n in range(40)),
)
ship = Party("ship", 9, [B], {"shore": [link.address(A)]})
federate([shore, ship], contact("shore", "ship", 0.3, 512_000, more="max_bytes_per_day=16000"))
assert shore.seconds_until("ship.", ship.add_host(), 40) is not None, "no change flows"
open("plan.toml", "w").write(
    contact("shore", "ship", 0.3, 512_000, more="max_bytes_per_day=10000000")
)

saved = ship.add_bulk(20)
assert wait(lambda: "link-capped" in ship.alarms(), 20), "the ship's cap does not bind"
if not CONTROL:
    answered = len(
        list(
            itertools.takewhile(lambda n: wait(lambda: ask(B, f"n{n}.shore.").answer, 6), range(40))
        )
    )
    shore.update([["n0.shore. 300 IN A 192.0.2.2"]])
    say(
        answered,
        "misses were answered. The shore finds the ship silent:",
        wait(lambda: "link-silent" in shore.alarms(), 40),
    )
say(
    f"the shore has sent {spent[A]} bytes and the ship {spent[B]}. Alarms at the shore: {shore.alarms()}, and on the ship: {ship.alarms()}"
)
assert not shore.has("ship.", saved), "the changes passed under the old cap"
say(shore.order("plan replace plan.toml"))
took = shore.seconds_until("ship.", saved, PATIENCE)
say(
    f"the shore has sent {spent[A]} bytes and the ship {spent[B]}. Alarms at the shore: {shore.alarms()}, and on the ship: {ship.alarms()}"
)
verdict(
    took is not None,
    "after the cap was raised, the ship's changes "
    + (f"took {took} s" if took is not None else f"had not arrived after {PATIENCE} s"),
)
