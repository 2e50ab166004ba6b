"""Input: An island of one gateway saves 300 updates, takes a backup, which writes a checkpoint, and saves one more update.
Fault: One bit flips in an old entry of its log, which the checkpoint covers, and which still lies in the log's write-ahead file. At
its next start the gateway raises `untrusted-folder`, and refuses every lookup for good, though it has lost nothing that it needs.
Right: It copies the rest of its log into new files, and answers with the last serial, unaided.
Promise: N5 (docs/design/cluster.md, "Damaged files": old entries of the log, which its checkpoint covers, mend with no peers).
Cause: RocksStore.isMarkedAndWhole takes any fault before the sync mark for damage, wherever it lies, so FolderOpener.open never
reaches DataFolder.withLogRewritten. That mends only the log's tables.
--control leaves the bit alone.
Run from the root of a checkout. Exits 1 while the fault is there."""
import sys

from rig import *
import json
import random

node = one()
with open("edits", "w") as edits:
    for k in range(300):
        records = [f'h{k}-{j}.earth. 60 IN TXT "{random.getrandbits(400):x}"' for j in range(20)]
        print(json.dumps({"zone": "earth.", "add": records}), file=edits)
order("update edits")
order("backup earth.backup")
order("update --zone earth. --add 'last.earth. 60 IN A 10.0.0.1'")
assert serial(EARTH, "earth.") == 302 and os.path.exists("earth.backup")
node.terminate()
node.wait()
if "--control" not in sys.argv:
    log = max(D.glob("earth/data/*/log/*.log"), key=os.path.getsize)
    with open(log, "r+b") as file:
        middle = log.stat().st_size // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 1]), middle)

start("earth", EARTH, 30)
print(sh("grep 'Alarms - untrusted-folder' earth.log | cut -c26-220"))
verdict(
    serial(EARTH, "earth.") == 302,
    f"after the restart the zone at serial 302 gives {serial(EARTH, 'earth.')}",
)
