"""Input: Three gateways whose disks are on one storage system. It hangs for 30 s: no sync returns, and none fails.
Fault: No update is saved, and misses get no reply at all, not even a refusal. Yet `interisland status` says that the island is healthy
and exits with 0, and every gateway's health is `ok`. A hang of one disk alone shows at the others, but as `gateway-down`.
Right: Lookups go on and /healthz passes, as they do, and within 30 s the island has an alarm. After a few seconds misses are refused.
Cause: HealthWatch judges the ClusterStatus that StatusReporter last made. The raft loop makes it, and that loop waits in the sync.
So the status still names a leader and peers that were just heard. Nothing checks the status's age, or how long a sync has taken.
With --control only the leader's disk hangs. Needs root and cc. Run from the root of a checkout. Exits 1 while the fault is there."""
from gray_rig import *

gateways = island()
phase("", gateways, 3)
leader, *followers = roles(gateways)
for gateway in [leader] if CONTROL else gateways:
    gateway.slow(1_000_000)
seen = phase("syncs hang", gateways, 30, updates=1)
said = sp.run(
    f"{followers[0].inside} {II} status --server http://127.0.0.1:8053 --token-file mars/operator.token",
    shell=True,
    capture_output=True,
    text=True,
)
unanswered = sum(row[4] == "lost" for row in seen.of("miss"))
verdict(
    any(seen.alarms.values()) and (CONTROL or not seen.failed("health")) and unanswered < 200,
    f"{seen.gap('update'):.0f} s with no update, {unanswered} of {len(seen.of('miss'))} misses with no reply, {seen.failed('lookup')} lookups failed; "
    f"status exits with {said.returncode}: {said.stdout.splitlines()[0]}",
)
