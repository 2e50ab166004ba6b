"""Input: Three gateways take 21 updates a second, and 300 local lookups a second each. 5% of the packets between one follower and
its peers are lost each way, as on a bad cable or switch port. Its clients lose nothing.
Fault: That follower refuses about 1% of local lookups, while /healthz passes, so a floating address stays there, and no alarm is raised.
Right: Under 0.1% are refused. Its peers are well, and a datagram to them is lost only once in twenty.
Cause: A lost segment stalls the log's TCP stream for 200 ms or more, so the follower falls behind and passes its lookups to a peer.
Passing sends a query to that peer once. It tries others only if the first has answered nothing at all, and Passing.expire
refuses the query after 100 ms. The fence's own rounds are repeated, and lose nothing.
With --control the same loss strikes only TCP, so the follower falls as far behind, and no passed query is lost. --loss=N sets the percentage.
Needs root and cc. Run from the root of a checkout. Exits 1 while the fault is there."""
from gray_rig import *

LOSS = next((int(word[7:]) for word in sys.argv if word.startswith("--loss=")), 5)
gateways = island()
phase("", gateways, 5)
calm = phase("no loss", gateways, 10)
leader, lossy, other = roles(gateways)
chance = "meta l4proto tcp " * CONTROL + f"numgen random mod 100 < {LOSS}"
for peer in leader, other:
    lossy.drop(f"ip saddr {peer.ip} {chance}")
    peer.drop(f"ip saddr {lossy.ip} {chance}")
seen = phase(f"{LOSS}% loss at {lossy.name}", gateways, 30)
refused, asked = seen.failed("lookup", lossy), len(seen.of("lookup", lossy))
verdict(
    refused < asked / 1000,
    f"{lossy.name} refused {refused} of {asked} local lookups ({calm.failed('lookup')} were refused with no loss), and {seen.late('lookup', lossy):.1f}% "
    f"were late or refused in the worst 10 s; /healthz failed {seen.failed('health', lossy)} of 30 checks; alarms: {seen.alarms[lossy] or 'none'}",
)
