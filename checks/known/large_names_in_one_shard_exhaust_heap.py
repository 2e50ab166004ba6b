"""Input: A gateway has a heap of 512 MiB, as on a machine of 1 GiB. Fourteen transactions, one after another, each give one new name
of a small zone 15 MB of records. Every one is within the limits, and passes the gateway's own check of its heap.
Fault: About the twelfth ends the gateway with OutOfMemoryError. It is in the log, so a later start may end in the same way.
Right: Each is saved or refused with 413, and the gateway goes on answering.
Promise: L6, L7 and N13; docs/reference/updates.md says that a node needs heap for one piece, and keeps the zone outside the heap.
Cause: ShardImage.split leaves fewer than 16 entries together, however large, so the names share one shard of some 200 MB.
TableWriter.repacked copies that whole shard to the heap (Shard.image), and then again (ShardImage.pack), at each new name.
--control first gives the zone 100,000 small names, so that it has many shards. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

os.environ["INTERISLAND_JAVA_OPTIONS"] = "-Xmx512m"
SMALL = 100_000 if "--control" in sys.argv else 0

with scratch() as f:
    zone = write_zone(f, "earth.", *(f"host{i} A 10.0.0.1" for i in range(SMALL)))
    with lab_up(f, {"earth": island("earth.", [zone], nodes=1)}) as lab:
        node = lab.nodes("earth")[0]
        for number in range(14):
            records = [
                f"b{number}.earth. 60 IN TYPE999 \\# 60000 {i:04x}" + "00" * 59_998
                for i in range(250)
            ]
            try:
                code, reply = http(
                    node["http"] + "/v1/updates",
                    json.dumps({"zone": "earth.", "add": records}).encode(),
                    Authorization="Bearer " + lab.endpoints["token"],
                )
                need(code in (200, 413), f"no verdict: {code} {reply}")
            except OSError:
                break
        else:
            wait_for(lambda: lab.serial(node, "earth."), 10, "an answer")
            print("the gateway outlived all the transactions")
            sys.exit(0)
        time.sleep(2)
        home = Path(node["data"]).parent
        why = (
            "ran out of heap"
            if "OutOfMemoryError" in (home / "node.log").read_text()
            else "gave no reply"
        )
        fail(f"the gateway {why} at transaction {number + 1}")
