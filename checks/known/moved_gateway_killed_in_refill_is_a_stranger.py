"""Input: Three gateways. The third goes to a new machine: its folder is copied there, and every config gets its new address. As the
runbook says, it finds its folder to be a copy, and fetches the state again.
Fault: It is killed just as the fetched state takes the old one's place, and is started again. It has now forgotten as which member it
ran, raises `not-a-member`, and refuses every lookup until an operator gives `member replace`. The island has no spare meanwhile.
Right: It goes on as the same member, with no order.
Promises: N19 (an interrupted refill is whole or absent, and can be repeated), R14, N12.
Cause: DataFolder lists Enrolment.folder among what Replacement.finish deletes, and only Participant.run writes it again, after the
new folder has been opened.
--control kills it three seconds later.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from rig import *

NUMBERS, MOVED = (1, 2, 3), "127.0.2.3"
init("earth", 1, ",".join(f"127.0.1.{i}" for i in NUMBERS), {"earth.": ""})
epoch = re.search(r"--epoch \d+", sh(f"{II} form earth/earth-1.toml"))[0]
for i in NUMBERS[1:]:
    must(f"{II} form earth/earth-{i}.toml {epoch} >/dev/null")


def run(i):
    return bg(f"{II} node earth/earth-{i}.toml", f"earth-{i}.log")


nodes = [run(i) for i in NUMBERS]
assert wait(lambda: all(serial(f"127.0.1.{i}", "earth.") == 1 for i in NUMBERS)), sh(
    "tail earth-?.log"
)
nodes[2].terminate()
nodes[2].wait()
data = D / "earth/data/earth-3"
must(
    rf"mv {data} old; cp -a old {data}; rm -r old; sed -i 's/127\.0\.1\.3:/{MOVED}:/' earth/earth-?.toml"
)
time.sleep(3)

node, end = run(3), time.monotonic() + 40
while not (data / "set-aside").exists():
    assert time.monotonic() < end, sh("tail earth-3.log")
time.sleep(3 if "--control" in sys.argv else 0)
node.kill()
node.wait()
run(3)
answers = wait(lambda: serial(MOVED, "earth.") == 1, 40)
print(sh("grep not-a-member earth-3.log | head -1 | cut -c26-200"))
verdict(answers, f"after the restart the moved gateway gives {serial(MOVED, 'earth.')}")
