"""Input: A ship that holds the shore's zone whole, with `vsat` and a backup, `iridium`, which has `max_bytes_per_day = 16000`. `vsat` is down for a day.
Nothing changes and no host misses. The nodes run on a `lab_clock`, which goes at 300 times real speed for eight idle hours.
Fault: The idle backup carries about 15 kB a day each way, seven times what it should. Within ten hours the cap binds, and no change can cross.
Right: About what the guide says for that cap, 4.5 kB a day in both directions together. Up to twice that passes.
Cause (by reading): the hop thins heartbeats out for the cap of the link in use. `Reporter.isSilent` allows for that by `Routes.heartbeatPauseMs`, but
of the whole plan, in which `vsat` has no cap. So the ship takes the feed for silent, and asks after it again and again.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` takes the dead `vsat` out of the plan, with `plan replace`."""
from link_rig import *
import struct

A, B, HOURS = "127.61.1.1", "127.61.9.1", 8
vsat, iridium, spent = Link(A, B, 0), Link(A, B, 0, 5557), [0]
now = int(time.time() * 1e6)
line = [now, now, 1.0, 0]  # wall time, mission time, speed, generation
open("clock", "wb").write(struct.pack("<qqqqqd24x", 0x4949434C4F434B01, now // 1000, 0, *line[:3]))


def set_speed(speed):
    wall = int(time.time() * 1e6)
    line[:] = wall, int(line[1] + (wall - line[0]) * line[2]), speed, line[3] + 1
    with open("clock", "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), struct.pack("<qqd", *line[:3]), 24 + line[3] % 2 * 24)
        os.pwrite(file.fileno(), struct.pack("<q", line[3]), 16)
    vsat.delay_s, iridium.delay_s = 0.3 / speed, 0.6 / speed


def count(datagram, source):
    spent[0] += len(datagram) + 28
    return [(0, datagram)]


iridium.fate = count
shore = Party("shore", 1, [A], {"ship": [vsat.address(B)]})
ship = Party("ship", 9, [B], {"shore": [vsat.address(A)]}, "--replicate shore.")


def name_links():
    for party, other, ip in ((shore, "ship", B), (ship, "shore", A)):
        path = party.config(party.ips[0])
        text, found = re.subn(
            rf"(?m)^{other} = .*$",
            f'{other} = {{vsat = ["{vsat.address(ip)}"], iridium = ["{iridium.address(ip)}"]}}',
            open(path).read(),
        )
        assert found == 1
        open(path, "w").write(f'lab_clock = "{D}/clock"\n' + text)


backup = contact(
    "shore", "ship", 0.6, 128_000, more='via="iridium"\nbackup=true\nmax_bytes_per_day=16000'
)
set_speed(10)
federate([shore, ship], contact("shore", "ship", 0.3, more='via="vsat"') + backup, name_links)
assert ship.seconds_until("shore.", shore.add_host(), 40) is not None, "no change flows"
vsat.fate = lambda datagram, source: []
assert (
    ship.seconds_until("shore.", shore.add_host(), 40) is not None
), "the backup does not take over"
if CONTROL:
    open("plan.toml", "w").write(backup)
    say(shore.order("plan replace plan.toml"))
time.sleep(8)

before = spent[0]
set_speed(300)
time.sleep(HOURS * 3600 / 300)
a_day = (spent[0] - before) * 24 // HOURS
say("alarms at the shore:", shore.alarms(), "and on the ship:", ship.alarms())
verdict(a_day <= 9000, f"the idle backup carried {a_day} bytes a day, in both directions together")
