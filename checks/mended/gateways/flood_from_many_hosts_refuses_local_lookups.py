"""Input: Three gateways of one core and 2 GiB take local lookups at a quarter of their capacity, and six updates a second. For 30 s, 32 hosts
  also ask for new remote names, at a sixth of that capacity in all. Each host is far below the limit for one address. No gateway fails.
Fault: One gateway stays seconds behind, and refuses a fifth to a half of its local lookups for as long as the flood lasts. If it gets 5 s behind,
  it also refuses HTTP lookups and fails /healthz, until some 10 s after the flood. The other two refuse none, and go on giving tickets.
Right: Misses may be refused or dropped. No gateway refuses over 5% of its local lookups, or a tenth of its HTTP lookups and updates.
Cause (by reading, and by each thread's CPU): Tickets come as fast as a majority folds them (Journal.MAX_UNFOLDED, Followers.appliedByMajority),
  so nothing waits for the third gateway. Once behind, it spends a quarter of its core on passing queries (HandOver.pass), and so folds still
  more slowly. After 5 s Register.catchUpAgain makes Fence.mayAnswer false, which ends its Rush and with it the state loop's raised priority.
With --control the 32 hosts ask for held names at the same rate. Needs root, cc and four cores. Run from the root of a checkout.
Exits 1 while the fault is there."""
from peak_rig import *

gateways, load = island(names=60_000)
flood = Load(load.cores[:1], 60_000, 1)
others = Others(gateways, http_update=2, http_lookup=1, health=1)
for rate in 20_000, 60_000, 120_000:  # so that no code is cold
    flood.set(rate=2000, misses=1000)
    load.run(5, rate=rate)
flood.set(rate=0)
load.only(gateways[0])
capacity = 3 * load.capacity(30_000, 1)
load.only(*gateways)
load.run(3, rate=capacity / 4)
began, ended = flood.run(30, rate=capacity / 6, misses=0 if CONTROL else 1000)
flood.set(rate=0)
time.sleep(12)
others.stop()
print(f"the capacity is {capacity} lookups a second")
for n in range(0, 39, 3):
    print(
        f"{n:2} s: {line(load, began + n, began + n + 3)} | {others.brief(began + n, began + n + 3)}"
    )
assert load.kept_up(began, ended) and flood.kept_up(began, ended), "the generator fell behind"
seen = load.between(began, ended)
refused = max(seen[f"no{g.number}"] for g in gateways) / (seen["offered"] / 3)
calls = [
    others.of("http_lookup", began, ended, g) + others.of("http_update", began, ended, g)
    for g in gateways
]
failed = max(sum(not row[4] for row in rows) / len(rows) for rows in calls)
print(dict(REASONS))
verdict(
    refused <= 0.05 and failed <= 0.1 and not seen["wrong"] + seen["older"],
    f"at the worst gateway {refused:.0%} of local lookups were refused, and {failed:.0%} of HTTP lookups and updates",
)
