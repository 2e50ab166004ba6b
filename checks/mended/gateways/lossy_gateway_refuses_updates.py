"""Input: Three gateways each take 7 updates and 5 HTTP lookups a second. 5% of the packets between one follower and its peers are
lost each way for a minute.
Fault: That follower refuses about 6% of its updates and HTTP lookups, as if it were cut off from its leader.
Right: It refuses only in a stall of over 3 s, which takes four losses of one segment. So none fails sooner than that.
Cause: A segment that is lost twice silences the log for 0.6 s, and RaftDriver took that for a cut.
With --control nothing is lost. Needs root and cc. Run from the root of a checkout. Exits 1 while the fault is there."""
from gray_rig import *

gateways = island()
phase("", gateways, 5)
leader, lossy, other = roles(gateways)
for peer in [] if CONTROL else [leader, other]:
    lossy.drop(f"ip saddr {peer.ip} numgen random mod 100 < 5")
    peer.drop(f"ip saddr {lossy.ip} numgen random mod 100 < 5")
seen = phase(f"5% loss at {lossy.name}", gateways, 60)
calls = seen.of("update", lossy) + seen.of("http", lossy)
failed = [row for row in calls if row[4] != "ok"]
# A long stall also fails the calls that come before it ends.
stalls = [(row[2], row[3] + 6) for row in failed if row[3] - row[2] > 2.5]
hasty = [row for row in failed if not any(a <= row[3] <= b for a, b in stalls)]
verdict(
    not hasty,
    f"{lossy.name} failed {len(failed)} of {len(calls)} updates and HTTP lookups, {len(hasty)} of them with no long stall",
)
