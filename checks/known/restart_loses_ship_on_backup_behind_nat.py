"""Input: The guide's ship: `vsat`, and `iridium` as a backup with `max_bytes_per_day = 100000`. Iridium is behind a NAT, so the shore lists no address
for it. `vsat` fails, both ends change over, and misses are answered. The shore's gateway is then restarted. 75 s later a host on the ship misses.
The nodes run on a `lab_clock` at three times real speed, and all times here are by that clock.
Fault: The miss is not answered, though `iridium` works and the shore takes the request by it. The shore sends every reply into the dead `vsat`.
It lasts at least until the ship's next probe, up to an hour. With a NAT that forgets after two minutes it still lasted after three and a half hours.
Right: The miss is answered within a minute or two, as before the restart.
Cause (by reading): the new leader has no address for `iridium`, so that fails its trial too, and `LinkChoice.avoidable` then leaves no link out. With
`vsat` "in use", `Link.receive` lets only an echo teach the ship's address. The ship's `LinkTrial` still counts `iridium` as working and sends no echo,
though the shore is silent. Neither a silence nor traffic that is heard calls `LinkTrial.hurry`.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves the restart out."""
from link_rig import *
import struct

A, B, SPEED, PATIENCE = "127.49.1.1", "127.49.9.1", 3, 180
now = int(time.time() * 1e6)
open("clock", "wb").write(
    struct.pack("<qqqqqd24x", 0x4949434C4F434B01, now // 1000, 0, now, now, SPEED)
)
vsat, iridium = Link(A, B, 0.3 / SPEED), Link(A, B, 0.6 / SPEED, 5557)
shore = Party(
    "shore",
    1,
    [A],
    {"ship": [vsat.address(B)]},
    records="".join(f"n{n} A 192.0.2.{n}\n" for n in range(9)),
)
ship = Party("ship", 9, [B], {"shore": [vsat.address(A)]})


def name_links():
    for party, other, ip, backup in (
        (shore, "ship", B, ""),
        (ship, "shore", A, f'"{iridium.address(A)}"'),
    ):
        path = party.config(party.ips[0])
        text, count = re.subn(
            rf"(?m)^{other} = .*$",
            f'{other} = {{vsat = ["{vsat.address(ip)}"], iridium = [{backup}]}}',
            open(path).read(),
        )
        assert count == 1
        open(path, "w").write(f'lab_clock = "{D}/clock"\n' + text)


def seconds_to_answer(name):
    began = time.monotonic()
    return (
        round((time.monotonic() - began) * SPEED)
        if wait(lambda: ask(B, name).answer, PATIENCE / SPEED)
        else None
    )


federate(
    [shore, ship],
    contact("shore", "ship", 0.3, more='via="vsat"')
    + contact(
        "shore", "ship", 0.6, 128_000, more='via="iridium"\nbackup=true\nmax_bytes_per_day=100000'
    ),
    name_links,
)
assert seconds_to_answer("n0.shore.") is not None, "no miss is answered"
vsat.fate = lambda datagram, source: []
first = seconds_to_answer("n1.shore.")
say(f"as vsat failed, a miss took {first} s")
assert first is not None, "the backup does not take over even once"
time.sleep(15 / SPEED)

if not CONTROL:
    shore.nodes[A].terminate()
    shore.nodes[A].wait()
    shore.start(A)
    assert wait(shore.is_up, 60), "the shore does not start again"
time.sleep(75 / SPEED)
before = iridium.sent[B], iridium.sent[A], vsat.sent[A]
took = seconds_to_answer("n2.shore.")
say(
    f"by iridium the ship sent {iridium.sent[B] - before[0]} datagrams and the shore {iridium.sent[A] - before[1]}; by vsat the shore sent {vsat.sent[A] - before[2]}"
)
say("alarms at the shore:", shore.alarms(), "and on the ship:", ship.alarms())
verdict(
    took is not None,
    "on a sound backup, a miss "
    + (f"took {took} s" if took is not None else f"was not answered in {PATIENCE} s"),
)
