"""Input: Two jobs send updates with `curl -T`, as in http.md, each to a zone of its own. One has a transaction of 400,000 records and then 100,000 small
  ones. The other has a million small ones. No name is changed twice, no client leaves, and nothing is at fault.
Fault: Uploads stop part way with 503 "this was held up on its way here".
Right: All are saved. http.md refuses a call without a stamp only if one of its names may have been changed.
Cause (by reading): UpdateRoutes.handOver counts the wait for the upload's own batch as a stall, so the next 12 MiB are dated from before it.
  BulkChanges.overtake then refuses after 250,000 names of others, or at a collision of 32-bit hashes.
With --control the uploads run one after another. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from rig import *
import json

ZONES = [f"z{k}.earth." for k in range(2)]
one({"earth.": ""} | {zone: "" for zone in ZONES})
time.sleep(3)
token = open("earth/operator.token").read().strip()


def line(zone, numbers):
    return (
        json.dumps({"zone": zone, "add": [f"h{i}.{zone} 300 IN A 10.0.0.1" for i in numbers]})
        + "\n"
    )


with open(ZONES[0], "w") as first:
    first.write(line(ZONES[0], range(400_000)))
    first.writelines(line(ZONES[0], [i]) for i in range(400_000, 500_000))
open(ZONES[1], "w").writelines(line(ZONES[1], [i]) for i in range(1_000_000))
jobs = []
for zone in ZONES:
    jobs.append(
        bg(
            f"curl -sS --noproxy '*' -w ' %{{http_code}} %{{time_total}}' -H 'Authorization: Bearer {token}' -X POST http://{EARTH}:8053/v1/updates -T {zone}",
            zone + "out",
        )
    )
    if "--control" in sys.argv:
        jobs[-1].wait()
for job in jobs:
    job.wait()
said = [open(zone + "out").read().replace("\n", "") for zone in ZONES]
print(*said, sep="\n")
refused = sum("held up" in each for each in said)
verdict(
    not refused, f"{refused} of 2 uploads, which share no name or zone, were refused as overtaken"
)
