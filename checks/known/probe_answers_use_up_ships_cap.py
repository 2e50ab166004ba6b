"""Input: A ship with `vsat` and a backup, `iridium`. Only what the ship sends by the backup is paid for, so only that direction has `max_bytes_per_day`
(8,000, to be quick). `vsat` is down. Misses use half of the cap. Then nothing happens for six minutes, and another host misses.
The nodes run on a `lab_clock` at 4 times real speed, and all times here are by that clock.
Fault: The idle ship spends its whole cap on answers to the shore's probes, the quarter that is kept for misses included. No miss leaves for a day.
That takes about 670 bytes a minute, so the guide's cap of 100,000 is gone in two and a half hours.
Right: That miss is answered within a minute or two.
Cause (by reading): `LinkTrial.isDue` spaces echoes by the cap of their own direction alone, so the shore sends one every 10 s. `Probes.send` answers each
until `Caps.isUsedUp`, without regard to `Budget.Leave.URGENT`.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` gives the shore's direction the same cap."""
from link_rig import *
import struct

A, B, SPEED, IDLE, PATIENCE = "127.50.1.1", "127.50.9.1", 4, 360, 75
now = int(time.time() * 1e6)
open("clock", "wb").write(
    struct.pack("<qqqqqd24x", 0x4949434C4F434B01, now // 1000, 0, now, now, SPEED)
)
vsat, iridium = Link(A, B, 0.3 / SPEED), Link(A, B, 0.6 / SPEED, 5557)
spent = [0]


def count(datagram, source):
    spent[0] += len(datagram) + 28 if source == B else 0
    return [(0, datagram)]


iridium.fate = count
shore = Party(
    "shore",
    1,
    [A],
    {"ship": [vsat.address(B)]},
    records="".join(f"n{n} A 192.0.2.{n}\n" for n in range(20)),
)
ship = Party("ship", 9, [B], {"shore": [vsat.address(A)]})


def name_links():
    for party, other, ip in ((shore, "ship", B), (ship, "shore", A)):
        path = party.config(party.ips[0])
        text, count = re.subn(
            rf"(?m)^{other} = .*$",
            f'{other} = {{vsat = ["{vsat.address(ip)}"], iridium = ["{iridium.address(ip)}"]}}',
            open(path).read(),
        )
        assert count == 1
        open(path, "w").write(f'lab_clock = "{D}/clock"\n' + text)


def seconds_to_answer(name, patience):
    began = time.monotonic()
    return (
        round((time.monotonic() - began) * SPEED)
        if wait(lambda: ask(B, name).answer, patience / SPEED)
        else None
    )


backup, cap = 'via="iridium"\nbackup=true\n', "max_bytes_per_day=8000"
federate(
    [shore, ship],
    contact("shore", "ship", 0.3, more='via="vsat"')
    + contact("ship", "shore", 0.6, 128_000, both=False, more=backup + cap)
    + contact("shore", "ship", 0.6, 128_000, both=False, more=backup + (cap if CONTROL else "")),
    name_links,
)
assert seconds_to_answer("n0.shore.", 120) is not None, "no miss is answered"
vsat.fate = lambda datagram, source: []
assert seconds_to_answer("n1.shore.", 120) is not None, "the backup does not take over"
for n in range(3, 20):
    time.sleep(4 / SPEED)
    if spent[0] < 4000:
        assert (
            seconds_to_answer(f"n{n}.shore.", 60) is not None
        ), "the backup does not carry a few misses"
    else:
        break
before = spent[0]
time.sleep(IDLE / SPEED)
say(
    f"the ship had sent {before} bytes by iridium, and sent {spent[0] - before} more in {IDLE} idle seconds"
)
took = seconds_to_answer("n2.shore.", PATIENCE)
say("alarms at the shore:", shore.alarms(), "and on the ship:", ship.alarms())
verdict(
    took is not None,
    "after that, a miss "
    + (f"took {took} s" if took is not None else f"was not answered in {PATIENCE} s"),
)
