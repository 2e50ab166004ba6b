"""Input: Three gateways of one core take local lookups at about half their capacity, while a backlog of 800,000 edits drains over a link of
  2 Mbit/s. They carry that with under 1% late. Then the same twice more, while one client saves two updates of a local name a second.
Fault: With the updates, 2 to 10% of local lookups are refused or late, through the drain. With all the load at one gateway it was up to 45%. No gateway fails.
Right: Two updates a second cost the lookups next to nothing: at most 1 point more are late or refused than without them.
Cause (by reading, and by each thread's CPU): A Rush lowers the state loop, and lets it trail by up to 0.8 s, which the fence allows for 3 s.
  But an update waits for its view (Updater, Register.await), and then the others wait only 20 ms (Register.builtWidely, PATIENCE_NANOS).
  So each update leaves the slowest gateway behind by all of its lag. It passes 512 lookups at a time (PassingRoom), lets 1,024 wait
  (Allowance), and refuses the rest (HandOver.pass). The peer that answers the passed ones falls behind in turn.
With --control the later drains have no updates either. Needs root, cc, nft and eight cores. Run from the root of a checkout.
Exits 1 while the fault is there."""
from peak_rig import *

tools("nft")
assert len(CORES) == 8, "too few cores"
gateways, load = island(names=60_000, earth={"earth.": "", "big.earth.": ""})
assert wait(lambda: serial(gateways[0].ip, "big.earth.") == 1), "no first copy"
TRANSACTIONS, turns = 200_000, iter(range(9))


def drain(rate, updates):
    """The share of lookups that had no answer within 50 ms."""
    load.set(rate=rate)
    top = backlog(TRANSACTIONS, 4, next(turns))
    light()
    others = Others(gateways[2:], **({"http_update": updates} if updates else {}))
    assert wait(
        lambda: serial(gateways[2].ip, "big.earth.") > top - TRANSACTIONS + 5000, 30
    ), "the drain did not begin"
    began = now()
    wait(lambda: serial(gateways[2].ip, "big.earth.") >= top - 5000, 25)
    ended = now()
    others.stop()
    time.sleep(1)
    print(
        f"{updates} updates a second, {ended - began:.0f} s: {line(load, began, ended)} | {others.brief(began, ended)}"
    )
    assert load.kept_up(began, ended), "the generator fell behind"
    assert wait(lambda: serial(gateways[2].ip, "big.earth.") == top, 20), "the drain did not end"
    return 1 - load.share(began, ended)


load.run(4, rate=60_000)
drain(100_000, 2)  # so that no code is cold
load.only(gateways[0])
capacity = 3 * load.capacity(40_000, 1)
load.only(*gateways)
print(f"the capacity is {capacity} lookups a second")
for share in 0.62, 0.5, 0.4, 0.32:
    if (without := drain(share * capacity, 0)) < 0.01:
        break
assert without < 0.01, "the gateways do not carry a third of their capacity in a drain"
late = sum(drain(share * capacity, 0 if CONTROL else 2) for _ in range(2)) / 2
verdict(
    late <= without + 0.01,
    f"at {share:.0%} of the capacity, {without:.2%} were late or refused in one drain, and {late:.2%} in the next two",
)
