"""Input: Three gateways are formed, as at a workshop. Before their first start the LAN gets other addresses, and every config is
edited as the runbook says. Each gateway keeps its data folder.
Fault: No gateway takes itself for a member. All raise `not-a-member`, and refuse every lookup. The alarm says to give `member add`
or `member replace`, which need a majority.
Right: They are the same members at the new addresses, and answer.
Promise: R14 (docs/guide/runbooks.md, "Change the addresses": a gateway that keeps its data folder stays the same member at any address).
Cause: Only Participant.run calls Enrolment.record. A founding does not, so Enrolment.of falls back on the config's new address.
--control starts and stops the gateways once before the addresses change.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from rig import *

NUMBERS = 1, 2, 3
init("earth", 1, ",".join(f"127.0.1.{i}" for i in NUMBERS), {"earth.": ""})
epoch = re.search(r"--epoch \d+", sh(f"{II} form earth/earth-1.toml"))[0]
for i in NUMBERS[1:]:
    must(f"{II} form earth/earth-{i}.toml {epoch} >/dev/null")


def run():
    return [bg(f"{II} node earth/earth-{i}.toml", f"earth-{i}.log") for i in NUMBERS]


def shown(net):
    return [serial(f"127.0.{net}.{i}", "earth.") for i in NUMBERS]


if "--control" in sys.argv:
    nodes = run()
    assert wait(lambda: shown(1) == [1, 1, 1]), sh("tail earth-?.log")
    for node in nodes:
        node.terminate()
        node.wait()
must(r"sed -i 's/127\.0\.1\./127.0.2./' earth/earth-?.toml")
run()
answers = wait(lambda: shown(2) == [1, 1, 1], 40)
print(sh("grep not-a-member earth-1.log | head -1 | cut -c26-220"))
verdict(answers, f"at their new addresses the gateways give {shown(2)}")
