"""Input: Earth follows corp.earth. at a BIND primary. Between two checks the primary is reloaded four times, each time
with all of its 150,000 TXT records changed. It offers each serial by IXFR.
Mars subscribes to the zone and is then stopped. Earth therefore keeps the history, of which it would otherwise keep 16 MiB.
Wrong: the gateway gives up the IXFR for its size, and takes an AXFR. Four serials become one.
Right: each serial is applied in turn, and is in the zone's history. Promises: B14, F1, X1.
With --control, only 1,000 of the records change each time. Run from the root of a checkout. Exits 1 while the bug is there."""
import signal
import sys
import time
from pathlib import Path

import rig
from rig import EARTH, MARS, serial, wait

rig.tools("named", "dig")
ZONE, PRIMARY, COUNT = "corp.earth.", "127.0.9.1", 150_000
CHANGED = 1000 if "--control" in sys.argv else COUNT


def write(number: int) -> None:
    hosts = (f"host{n} TXT {number if n < CHANGED else 1}{'x' * 200}\n" for n in range(COUNT))
    Path("corp.zone").write_text(rig.HEAD.format(ZONE, number) + "".join(hosts))


write(1)
server = rig.named(
    PRIMARY,
    f'zone "{ZONE}" {{ type primary; file "corp.zone"; allow-transfer {{ any; }}; notify no;'
    " ixfr-from-differences yes; max-journal-size unlimited; max-ixfr-ratio unlimited; };",
)
_, mars = rig.two({"earth.": ""}, {"mars.": ""}, delay=0.05)
assert wait(lambda: serial(PRIMARY, ZONE) == 1)
rig.order(f"primary add {ZONE} {PRIMARY}")
rig.order(f"subscribe {ZONE}", "mars", MARS)
assert wait(lambda: "host149999" in rig.order(f"zone export {ZONE}", "mars", MARS), 60)
mars.kill()

for number in range(2, 6):
    time.sleep(1.1)  # BIND reloads only a file with a later time
    write(number)
    server.send_signal(signal.SIGHUP)
    assert wait(lambda number=number: serial(PRIMARY, ZONE) == number, 60)
assert serial(EARTH, ZONE) == 1, "the gateway checked too early"
rig.sh(f"dig -b {PRIMARY} @{EARTH} {ZONE} SOA +opcode=notify +aaflag +norecurse")
assert wait(lambda: serial(EARTH, ZONE) == 5, 120), "the changes did not come"
log = Path("named.log").read_text()
assert "IXFR started (serial 1 -> 5)" in log and "AXFR-style" not in log, log

steps = rig.sh(
    f"dig @{EARTH} {ZONE} IXFR=1 -y {rig.keytext()} +noall +answer"
    " | awk '$4 == \"SOA\" { print $7 }' | sort -un"
).split()[1:]
rig.verdict(steps == list("2345"), f"the primary offered serials 2 to 5; Earth applied {steps}")
