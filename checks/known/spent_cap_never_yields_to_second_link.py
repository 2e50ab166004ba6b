"""Input: A shore and a ship with two links. `leo` is the faster, and has `max_bytes_per_day`. `vsat` is slower, and has no cap. Both work.
The shore saves more changes than the cap allows, and then one small one.
Fault: The changes wait for the next day under `link-capped`, while `vsat` carries nothing but probes.
Right: What the first link's cap holds back goes by the second, within about a minute.
Cause (by reading): `LinkChoice.avoidable` leaves a link out only if its echoes go unanswered. A link whose cap binds stays first by
`Window.PREFERENCE`, and once the cap is wholly spent `Probes.send` sends no echo, so the link cannot even fail.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` gives `leo` a cap that the changes fit into."""
from link_rig import *

A, B, PATIENCE = "127.47.1.1", "127.47.9.1", 90
leo, vsat = Link(A, B, 0.05), Link(A, B, 0.3, 5557)
shore = Party("shore", 1, [A], {"ship": [vsat.address(B)]})
ship = Party("ship", 9, [B], {"shore": [vsat.address(A)]}, "--replicate shore.")


def name_links():
    for party, other, ip in ((shore, "ship", B), (ship, "shore", A)):
        path = party.config(party.ips[0])
        text, count = re.subn(
            rf"(?m)^{other} = .*$",
            f'{other} = {{leo = ["{leo.address(ip)}"], vsat = ["{vsat.address(ip)}"]}}',
            open(path).read(),
        )
        assert count == 1
        open(path, "w").write(text)


federate(
    [shore, ship],
    contact(
        "shore",
        "ship",
        0.05,
        20_000_000,
        more=f'via="leo"\nmax_bytes_per_day={10**8 if CONTROL else 10**6}',
    )
    + contact("shore", "ship", 0.3, 2_000_000, more='via="vsat"'),
    name_links,
)
assert ship.seconds_until("shore.", shore.add_host(), 60) is not None, "no change flows"
shore.add_bulk(1200)
before = vsat.sent[A]
took = ship.seconds_until("shore.", shore.add_host(), PATIENCE)
say("alarms at the shore:", shore.alarms(), "and on the ship:", ship.alarms())
say("the shore sent", vsat.sent[A] - before, "datagrams by vsat")
verdict(
    took is not None,
    "beside a sound link with no cap, a change "
    + (f"took {took} s" if took is not None else f"had not arrived after {PATIENCE} s"),
)
