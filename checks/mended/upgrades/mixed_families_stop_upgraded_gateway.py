"""Input: Three gateways at 0.5.0. Two have IPv4 addresses. The third has an IPv6 address and peer = "[::]:7053". All three answer.
The first gets the new package and is restarted, as docs/guide/deployment.md says.
Fault: It exits, as its config is now refused. The message names the mend, but CHANGELOG.md and the steps of the upgrade do not warn of it.
Right: It starts and answers, perhaps under an alarm. Or the changelog's "Upgrading" has a row for it, which this script cannot judge.
Promises: docs/guide/deployment.md, "From 0.5".
Cause: GatewayConfig.requireReach also applies at a start, before the last 0.5 takes over.
--control restarts it with 0.5.0.
Run from the root of a checkout. Exits 1 while the fault is there."""
import os

from releases_rig import release

if "RELEASED" not in os.environ:
    os.environ["RELEASED"] = release("185f5fcb") + "/bin/interisland"
import rig
from rig import *

OLD = rig.II = os.environ["RELEASED"]
must("ip addr add fd00::3/128 dev lo")
init("earth", 1, "127.0.1.1,127.0.1.2,127.0.1.3", {"earth.": ""})
must(
    r"""sed -i 's/127\.0\.1\.3:7053/[fd00::3]:7053/' earth/earth-?.toml; sed -i '1i peer = "[::]:7054"' earth/earth-3.toml
  sed -i 's/3]:7053/3]:7054/' earth/earth-?.toml"""
)  # another port, since all share one machine
epoch = re.search(r"--epoch \d+", sh(f"{OLD} form earth/earth-1.toml"))[0]
for i in (2, 3):
    must(f"{OLD} form earth/earth-{i}.toml {epoch} >/dev/null")


def run(program, i):
    return bg(f"{program} node earth/earth-{i}.toml", f"earth-{i}.log")


nodes = [run(OLD, i) for i in (1, 2, 3)]
assert wait(lambda: all(serial(f"127.0.1.{i}", "earth.") == 1 for i in (1, 2, 3)), 60), sh(
    "tail earth-?.log"
)
nodes[0].terminate()
nodes[0].wait()
node = run(OLD if "--control" in sys.argv else II, 1)
wait(lambda: node.poll() is not None or serial(EARTH, "earth.") == 1)
verdict(
    serial(EARTH, "earth.") == 1,
    f"after the restart it gives {serial(EARTH, 'earth.')}: {sh('tail -n 1 earth-1.log')}",
)
