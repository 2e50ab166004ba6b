"""Input: Three gateways know each other by IPv4 addresses. The third keeps its folder and moves to an IPv6 address, by the runbook.
Every machine has both families, and nothing is filtered. `check` passes the configs, and `member list` shows all three running.
Fault: The log follows the move, but the read fence does not. The moved gateway refuses every lookup for good, and when one of the
others stops, the two that run refuse everything. The alarm blames the firewall or the island's secret.
Right: It answers at its new address, and the island survives one gateway down. Or else `check` refuses such a config, and says why.
Promises: R14 (a gateway that keeps its folder stays the same member at any address), N11.
Cause: FencePort sends from sockets that are bound to the gateway's own peer address, and drops in silence what that family cannot
send. Nothing compares the families under [members].
--control moves it to another IPv4 address.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from rig import *

NUMBERS, MOVED = (1, 2, 3), "127.0.2.3" if "--control" in sys.argv else "[fd00::3]"
must("ip addr add fd00::3/128 dev lo")
init("earth", 1, ",".join(f"127.0.1.{i}" for i in NUMBERS), {"earth.": ""})
epoch = re.search(r"--epoch \d+", sh(f"{II} form earth/earth-1.toml"))[0]
for i in NUMBERS[1:]:
    must(f"{II} form earth/earth-{i}.toml {epoch} >/dev/null")


def run(i):
    return bg(f"{II} node earth/earth-{i}.toml", f"earth-{i}.log")


def shown(*numbers):
    return [serial(f"127.0.1.{i}", "earth.") for i in numbers]


nodes = [run(i) for i in NUMBERS]
assert wait(lambda: shown(*NUMBERS) == [1, 1, 1], 60), sh("tail earth-?.log")
nodes[2].terminate()
nodes[2].wait()
must(rf"sed -i 's/127\.0\.1\.3:7053/{MOVED}:7053/' earth/earth-?.toml")
if sp.run(f"{II} check earth/earth-3.toml", shell=True).returncode:
    verdict(True, "`check` refuses the config")
time.sleep(3)
run(3)
wait(lambda: shown(3) == [1], 30)
moved = shown(3)
print(order("member list"))
nodes[1].kill()
wait(lambda: nodes[1].poll() is not None and shown(1, 3) == [1, 1], 10)
rest = shown(1, 3)
verdict(
    moved + rest == [1, 1, 1],
    f"the moved gateway gives {moved[0]}; with the second one down, the other two give {rest}",
)
