"""Input: A shore and a ship with two links. `leo` is the faster, with `max_bytes_per_day = 1000000`, of which almost nothing is used. `vsat` has no cap.
`leo` fails. The shore saves a change.
Fault: The shore raises `link-silent`, but goes on using `leo`. It changes over only after its next probe, which under this cap comes every six
minutes, and under a cap of 100,000 every hour. Meanwhile no change or miss crosses, and `link-down` is not raised.
Right: The change arrives by `vsat` within about a minute.
Cause (by reading): `LinkTrial.isDue` spaces echoes to a 32nd of the cap. Nothing calls `LinkTrial.hurry` when `HopSender` finds the neighbour silent.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` makes the cap a gigabyte."""
from link_rig import *

A, B, PATIENCE = "127.54.1.1", "127.54.9.1", 110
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
        more=f'via="leo"\nmax_bytes_per_day={10**9 if CONTROL else 10**6}',
    )
    + contact("shore", "ship", 0.3, 2_000_000, more='via="vsat"'),
    name_links,
)
assert ship.seconds_until("shore.", shore.add_host(), 60) is not None, "no change flows"
time.sleep(5)
leo.fate = lambda datagram, source: []
before = vsat.sent[A]
took = ship.seconds_until("shore.", shore.add_host(), PATIENCE)
say("alarms at the shore:", shore.alarms(), "and on the ship:", ship.alarms())
say("the shore sent", vsat.sent[A] - before, "datagrams by vsat")
verdict(
    took is not None,
    "with the first link dead and the second sound, a change "
    + (f"took {took} s" if took is not None else f"had not arrived after {PATIENCE} s"),
)
