"""Input: An island of one gateway, on a disk of its own. 1,200 updates change the TTLs of 50 sets of 100 addresses. The gateway
then idles for 15 s, so that its file `reserve` is up to date.
Fault: Another program fills the disk (here the tmpfs is resized), and the gateway is restarted once. It gives up its reserve, runs
out of room all the same, and refuses every lookup for as long as the disk stays full. Nothing else took the room that it freed.
Right: It starts on its reserve, and answers with the last serial.
Promises: N15 and N6 (docs/design/cluster.md, "A full disk": a running gateway holds the room that a start needs), B15.
Cause: StartReserve.poll and DataFolder.recentBytes count only the write-ahead files. A start also writes all the history since the
checkpoint again, into new value files (ReplicatedState.redo, FilingStore.put), and clearing scratch does not free the old
ones, since EffectLog.link holds them.
--control leaves out the updates.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from rig import *
import json

UPDATES = 0 if "--control" in sys.argv else 1200
must("mkdir disk; mount -t tmpfs -o size=2G none disk")
node = one(
    {"earth.": "".join(f"pool{s} A 10.0.{s}.{i}\n" for s in range(50) for i in range(100))},
    f"--data {D}/disk/data",
)
with open("edits", "w") as edits:
    for k in range(UPDATES):
        print(
            json.dumps(
                {"zone": "earth.", "add": [f"pool{k % 50}.earth. {400 + k} IN A 10.0.{k % 50}.0"]}
            ),
            file=edits,
        )
if UPDATES:
    print(order("update edits"))
assert serial(EARTH, "earth.") == 1 + UPDATES
time.sleep(15)
print(sh("cd disk/data; du -k reserve; du -sk effects"))
must(f"mount -o remount,size={shutil.disk_usage('disk').used} disk")
time.sleep(2)
assert serial(EARTH, "earth.") == 1 + UPDATES
node.terminate()
node.wait()
node = start("earth", EARTH, 40)
shown = serial(EARTH, "earth.")
print(sh("grep -E 'reserve|disk-failed' earth.log | cut -c26-220"))
verdict(
    shown == 1 + UPDATES,
    f"after one restart on a full disk, the zone at serial {1 + UPDATES} gives {shown}",
)
