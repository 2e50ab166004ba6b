"""Input: Three gateways take 21 updates and 30 misses a second. One follower's syncs take 100 ms for 40 s.
Fault: Nearly all of its HTTP lookups of local names take over 50 ms, and its updates take 30 times as long as its peers'.
Yet /healthz passes, so a floating address stays there, and no gateway has an alarm. Nobody is told to replace the disk before
the next failure makes it matter (slow_survivor_elects_no_leader).
Right: Its median HTTP lookup takes under 50 ms, or /healthz fails, or an alarm names it.
Cause: HTTP lookups wait for the node's own view, where DNS lookups are passed to a peer. Register.catchingUp holds only after 5 s behind
one floor. The leader knows each follower's sync time (Followers.Fitness), and uses it only to hand over.
With --control the disk is sound. Needs root and cc. Run from the root of a checkout. Exits 1 while the fault is there."""
from gray_rig import *

gateways = island()
phase("", gateways, 15)
leader, slow, other = roles(gateways)
slow.slow(0 if CONTROL else 100)
seen = phase(f"{slow.name}'s disk", gateways, 40)
late, failing, alarms = (
    seen.late("http", slow),
    seen.failed("health", slow),
    sorted(set(sum(seen.alarms.values(), []))),
)
verdict(
    0 <= seen.ms("http", 0.5, slow) < 50 or failing > 20 or alarms,
    f"{late:.0f}% of {slow.name}'s HTTP lookups were late in the worst 10 s ({seen.late('http', other):.0f}% at {other.name}); its median one took "
    f"{seen.ms('http', .5, slow)} ms, and its median update {seen.ms('update', .5, slow)} ms; /healthz failed {failing} of 40 checks; alarms: {alarms or 'none'}",
)
