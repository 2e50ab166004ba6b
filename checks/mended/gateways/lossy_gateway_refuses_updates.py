"""Input: Three gateways each take 7 updates and 5 HTTP lookups a second. 12% of the packets between one follower and its peers are
lost each way for 40 s.
Fault: That follower refuses about a third of its updates and HTTP lookups, as if it were cut off from its leader.
Right: It refuses only in a stall of over 3 s, which takes four losses of one segment. Under a tenth fail.
Cause: A segment that is lost twice silences the log for 0.6 s, and RaftDriver took that for a cut.
With --control nothing is lost. Needs root and cc. Run from the root of a checkout. Exits 1 while the fault is there."""
from gray_rig import *

gateways = island()
phase("", gateways, 5)
leader, lossy, other = roles(gateways)
for peer in [] if CONTROL else [leader, other]:
    lossy.drop(f"ip saddr {peer.ip} numgen random mod 100 < 12")
    peer.drop(f"ip saddr {lossy.ip} numgen random mod 100 < 12")
seen = phase(f"12% loss at {lossy.name}", gateways, 40)
calls = len(seen.of("update", lossy) + seen.of("http", lossy))
failed = seen.failed("update", lossy) + seen.failed("http", lossy)
verdict(failed < calls / 10, f"{lossy.name} failed {failed} of {calls} updates and HTTP lookups")
