"""Input: An island of one gateway is restored and resumed, and acknowledges five updates. Its disk is lost again. The operator
restores the same backup, which is not void, and gives `--epoch` with the number that the first restore printed. That epoch
is noted in the .epoch file beside the config.
Expected: The epoch is refused, as it is on an island of several, or no serial goes back. Only `--serial` and `--leap` are
said to override that.
Got: The restore succeeds with no warning. Hosts get an older serial, and the next update is given a serial that had other
records, in the same epoch.
Promises: I9, A3, B11 and B12.
Cause: FoundingNote.requireFirstTime returns at once for one member, and StoppedNode.renew works out the ceilings at the given
epoch in place of the present time.
With --control, the second restore has no `--epoch`.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from rig import *


def restore(node, options=""):
    node.kill()
    node.wait()
    shutil.rmtree("earth/data")
    command = f"{II} restore earth.backup earth/earth-1.toml"
    print(sh(f"{command} {options} || {command}"))
    node = bg(f"{II} node earth/earth-1.toml", "earth.log")
    assert wait(lambda: "earth." in order("resume"), 60), "the restored gateway did not start"
    order("resume --all")
    assert wait(lambda: ask(EARTH, "ns.earth.").answer, 20), "the island did not resume"
    time.sleep(1)
    return node


def add(name):
    update = dns.update.UpdateMessage("earth.", keyring=key())
    update.add(name, 300, "A", "10.0.0.2")
    assert dns.query.tcp(update, EARTH, 10).rcode() == 0
    return serial(EARTH, "earth.")


node = one()
order("backup earth.backup")
node = restore(node)
epoch = open("earth/earth-1.epoch").read().split()[-1]
before = [add(f"host{i}") for i in range(5)]
node = restore(node, "" if "--control" in sys.argv else f"--epoch {epoch}")
after = serial(EARTH, "earth.")
verdict(
    after > before[-1],
    f"updates were given {before}; after the second restore hosts get {after}, and another update is given {add('other')}",
)
