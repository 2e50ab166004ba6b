# Wrong clocks

## The problem

On 276fc31 every log entry carried its proposer's wall clock, and expiry compared that with stored stamps.
Setting a leader's clock 40 days ahead for 10 s deleted about 246,000 of 264,108 answered tickets. A follower
set back an hour gave age 0 and dropped its stale marks. The simulation had clock jumps, but of at most
20 hours, and nothing in the system expires that soon. With jumps of up to 4,000 days, on one gateway
or all of an island's, 17 of 300 seeds lost a ticket or a held name.

## What depends on time, and cannot be undone

| act | was timed by | now |
|---|---|---|
| an answered ticket expires, a requester's counters go | the proposer's clock | elapsed time |
| an unused name is dropped | the same | elapsed time |
| an old key is retired, at an island or a relay | the same | elapsed time |
| history is discarded | acknowledgements only; no clock | unchanged |
| a packet leaves custody | its acknowledgement only. Bundles state a lifetime, which only a foreign agent enforces. | unchanged |
| a zone's age | the answering node's clock | the island's time; a confirmation in the future counts as that old |

## Options

These were compared by working through the cases in `ClockTest`; only the last was built.

| option | why not |
|---|---|
| Take the median of the gateways' clocks | A bad time server moves all of them, and a lone gateway has no peers. |
| Let expiry lag behind the clock, and catch up at a bounded rate | At a rate of 1 it never makes up for a power cut; at 2, a clock that stays wrong halves every ticket's life. Stamps made under a slow clock still expire early. |
| Never follow a step | A virtual machine that was suspended looks just like a step forward. It would miss its contacts and understate every age. |
| Ask peers for their clocks over the network | A second protocol, and what it learns is not in the log, so a restarted lone gateway knows nothing. |
| **Two times in the log** | chosen |

Elapsed time is stamped and compared in its own scale, so no wall clock enters an expiry. It starts equal to
mission time, which keeps the stamps of 276fc31 valid with no migration. Mission time is elapsed time plus an
offset that a majority has reached. The two directions of a step are not alike: following one forward only marks
answers stale for a while, and following one back hides their age. So forward is followed at once, and back only
as far as the offset that has stood for a day, or on an order.

It costs a log entry every 10 s, and a monotonic reading beside each reading of the clock.

## What went wrong on the way

- Ticking on a timer alone leaves a gap after `lab skip`: a ticket answered before the next tick is stamped
  weeks early, and expires with that tick. So a node puts its report ahead of any command that it proposes.
- A gateway that ran alone for hours has seen time pass that the two restarted ones have not. They report it as
  offset and it reports it as elapsed, which would count it twice. A report that leaps now drops the others' offsets.
- Old stamps needed no migration, but elapsed time took its first value from a clock. The independent check upgraded a lone
  gateway whose clock was 400 days ahead, and its answered tickets went. Nothing now expires until its whole span has passed since the upgrade.
- Accepting a step back by itself after a day was the first plan. A dead clock battery in a blackout would then
  have dropped every stale mark a day later, so it takes an operator.

## A new island's first time

Mission time needed a majority, but elapsed time took its first value from whichever gateway reported first, and it only rises. On 9793e0a, a new island of
three with one clock three days ahead therefore kept that clock's time for good. The two right clocks reported an offset of minus three days, and the floor, which
starts at zero, held the island above it. The fast gateway did not even have to be first: a report that it had sent before hearing of any agreed time looked like
time that only it had seen pass.

| option | why not |
|---|---|
| Start elapsed time at the founding's epoch | `form` may have run on the machine with the wrong clock. |
| Leave the floor unset until an offset has stood for a day | Clocks that step back in the first day would hide ages. |
| Set the floor at the first majority's offset | A gateway that had waited an hour for the others would then report that hour as elapsed, and it would count twice. |
| **A first report of its own kind** | chosen |

A gateway that knows of no agreed time sends a `FirstReport`, which holds only its clock. Elapsed time begins at the highest time that a majority of those have reached, and a first report
that arrives later is ignored. If the first majority includes a slow clock, elapsed time starts low, which is harmless: the offset makes up for it once the third clock is heard.
