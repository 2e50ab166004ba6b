"""Input: Three gateways of one core and 256 MiB take local lookups at an eighth of their capacity, and six updates a second. For 40 s, 32 hosts
  also ask for new remote names, at a third of that capacity in all. Each host is far below the limit for one address. No gateway fails.
Fault: Updates at one gateway wait 10 to 25 s, and are then refused with 429. Often the followers also lose their leader, and elect another.
Right: Misses may be refused or dropped. No update is refused, and none waits for over 10 s.
Cause (by reading): Tickets come as fast as a majority folds them, so one gateway falls behind without bound. An update there waits until that
  gateway has applied it, and some 35 small ones use up the heap's share for calls with a token. The elections have a cause of their own: a long
  append goes through the thread peer-out (PeerConnection.offer), and heartbeats queue behind it. That thread has the lowest priority on the
  log's path, and only a Rush raises it, which these rates do not begin. At 256 MiB it also encrypts with unoptimised code.
With --control the 32 hosts ask for held names at the same rate. Needs root, cc and four cores. Run from the root of a checkout.
Exits 1 while the fault is there."""
from peak_rig import *

gateways, load = island(names=60_000, mib=256)
flood = Load(load.cores[:1], 60_000, 1)
flood.set(rate=1000, misses=1000)
load.run(6, rate=10_000)
flood.set(rate=0)
load.only(gateways[0])
capacity = 3 * load.capacity(20_000, 1)
load.only(*gateways)
others = Others(gateways, http_update=2)
load.run(2, rate=capacity / 8)
marks = [len(g.log()) for g in gateways]
began, ended = flood.run(40, rate=capacity / 3, misses=0 if CONTROL else 1000)
flood.set(rate=0)
others.stop()
time.sleep(15)
print(f"the capacity is {capacity} lookups a second")
for n in range(0, 40, 4):
    print(
        f"{n:2} s: {line(load, began + n, began + n + 4)} | {others.brief(began + n, began + n + 4)}"
    )
assert load.kept_up(began, ended) and flood.kept_up(began, ended), "the generator fell behind"
logs = [g.log()[mark:] for g, mark in zip(gateways, marks)]
handed = sum(text.count("handing over") for text in logs)
lost = max(text.count("leads in term") for text in logs) - handed
terms = {term for text in logs for term in re.findall(r"leads in term (\d+)", text)}
refused = sum(not row[4] for row in others.rows)
print(dict(REASONS))
longest = max(row[3] for row in others.rows)
verdict(
    not refused and longest <= 10,
    f"{refused} of {len(others.rows)} updates failed, and the longest took {longest:.1f} s; "
    f"a gateway lost its leader {lost} times, in {len(terms)} terms",
)
