"""Input: A shore and a ship with two links. `vsat` is a broadcast from the shore at 2 Mbit/s, with no way back. `iridium` goes both ways, and is a
backup with a cap. Changes flow. The broadcast then fails, while `iridium` works. The shore saves a change.
Fault: The shore goes on sending everything into the dead link, and nothing by `iridium`. It raises `link-silent`, but not `link-down`.
Right: The change arrives by `iridium`, within about a minute.
Cause (by reading): `LinkChoice.test` sends echoes only on links that have a contact in both directions, so a one-way link never fails its trial, and
`avoidable` never takes it out of the plan. The hop's own finding that the neighbour is silent does not count against the link in use.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` gives `vsat` a contact each way."""
from link_rig import *

A, B, PATIENCE = "127.46.1.1", "127.46.9.1", 100
vsat, iridium = Link(A, B, 0.3), Link(A, B, 0.5, 5557)
vsat.fate = lambda datagram, source: [(0, datagram)] if CONTROL or source == A else []
shore = Party("shore", 1, [A], {"ship": [vsat.address(B)]})
ship = Party("ship", 9, [B], {"shore": [vsat.address(A)]}, "--replicate shore.")


def name_links():
    for party, other, ip in ((shore, "ship", B), (ship, "shore", A)):
        path = party.config(party.ips[0])
        text, count = re.subn(
            rf"(?m)^{other} = .*$",
            f'{other} = {{vsat = ["{vsat.address(ip)}"], iridium = ["{iridium.address(ip)}"]}}',
            open(path).read(),
        )
        assert count == 1
        open(path, "w").write(text)
        out = sh(f"{II} check {path}; echo exit $?")
        assert out.endswith("exit 0"), out


federate(
    [shore, ship],
    contact("shore", "ship", 0.3, both=CONTROL, more='via="vsat"')
    + contact(
        "shore", "ship", 0.5, 128_000, more='via="iridium"\nbackup=true\nmax_bytes_per_day=1000000'
    ),
    name_links,
)
assert ship.seconds_until("shore.", shore.add_host(), 60) is not None, "no change flows"
time.sleep(3)

vsat.fate = lambda datagram, source: []
before = vsat.sent[A], iridium.sent[A]
saved = shore.add_host()
took = ship.seconds_until("shore.", saved, PATIENCE)
say("alarms at the shore:", shore.alarms(), "and on the ship:", ship.alarms())
say(
    "the shore sent",
    vsat.sent[A] - before[0],
    "datagrams by vsat, and",
    iridium.sent[A] - before[1],
    "by iridium",
)
verdict(
    took is not None,
    "with the wide link dead and the backup sound, a change "
    + (f"took {took} s" if took is not None else f"had not arrived after {PATIENCE} s"),
)
