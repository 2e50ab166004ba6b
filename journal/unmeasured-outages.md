# An outage that the clocks do not show

## The problem

A lone gateway lost its link and its power for a minute, under a staleness bound of 30 s. It came back with its clock 400 days behind, as a machine with no battery does, and gave the old address with no stale mark.
[The island's time](wrong-clocks.md) carries on by its own count when the clocks jump back, which is right while a gateway runs. At a start, the time switched off is then missing from every age.
`checks/mended/reset_clock_hides_time_switched_off.py` shows it.

## When an outage counts as unmeasured

A gateway that starts with another time than the island's says so in its first report. Only the last row was built.

| rule | verdict |
|---|---|
| A setting that distrusts every cold start | It is an option, and the sites that need it will not set it. |
| Any gateway starts behind | One dead battery of three would mark a running island stale. |
| A majority have started since any gateway was last seen running | It is exact, but needs a list of starts that expires, and a list of witnesses who may take the mark back. Followers seldom report, so both go stale. |
| **After such a report, no majority of the clocks shows the island's time, and most are slow or a slow one outvotes one that is ahead** | Chosen. It needs only the clocks on record. Its one false mark is a restart while most clocks are already slow, under `wrong-clock`. |

The second half of that rule covers two of three gateways coming back, one right and one reset. Neither has a majority, so the island's time stands still then too.

## How the data is marked

The first plan was to date each confirmation two bounds back, as a resolver's contradiction does. That means a change in each of four subjects, and it cannot be undone: a machine that gets its time from NTP ten seconds after each boot would be stale until the next contact.

So the island stores one moment. `Zones.ageMs` gives whatever was confirmed up to then an age of at least twice its bound, so `stale` and `age_s` agree. The moment is dropped once a majority of the clocks show the island's time again.
Other islands need no word of it, since this island's time is then behind theirs by the outage.

Four more ways to look fresh had to be closed.

| way | mend |
|---|---|
| The gateway answers before the report that sets the mark is applied. | One that starts behind waits for the mark, or for a peer's right clock. |
| A heartbeat that waited at a relay through the outage is dated by a round trip from before it, and so lands after the moment. | Such a round trip shows no time later than the moment. |
| The stored time is up to 10 s older than the last confirmation. | The island stores the latest date that a command gave, to a second, and moves its time past that. |
| A second outage within a day sets the island's time back past the first, and confirmations then lie in the future. | The moment is that latest date, even if it is still to come. |

## Wrong guesses

We took the clocks on record to last until the island's time leaves them behind. But any rise of the offset dropped the slow ones, even one of 25 ms that came from jitter. With one right clock, one reset and one absent, the mark was then never set. `ClockTest` found it.

We also took the latest date for time that had truly passed, and raised the offset's floor by it. In seed 8000423 fast clocks had given that date, so the island ran two tolerances ahead of right clocks for good, under `wrong-clock`. The floor now stays, and each report moves the time past the moment again while that is needed.

## What an independent check found

It reset a lone gateway's clock twice beside an origin at 0.6, with whole, partial, followed and own zones. The marks came and went as they should. It did not try an island of three.

## Later: silence ends no doubt

A gateway in doubt used to answer after 5 s whatever it had heard. Peers can keep the log while their state loops still load a checkpoint, so their reports can take far longer. With those loops stalled for 20 s, all nine mixes of clocks in `ClockTest.aGatewayShowsNothingOldAsFreshHoweverLateItsPeersReport` showed three-day-old data as fresh.
We had listed that only for a reset clock. A *right* clock did the same, since after 5 s it gave way to the island's time, which had stood still.

| option | verdict |
|---|---|
| a longer wait | It only moves the case. |
| answer at once, with all marked stale | The marks are replicated, and a local one would need a second path through every answer. The gateway already passes its queries to a peer that is sure. |
| **wait for a peer's clock that shows the island's time, or for the marks** | Chosen, for slow and fast clocks alike. Any running majority gives one or the other. |

The gateway asks again every 5 s, in case an answer was lost or a slow clock was not on record yet. Two lesser holes closed with it: a mark from an earlier outage no longer counts, and nor does a report from before the gateway's own.

An independent check simulated 126 mixes of right, slow, fast and absent clocks on three gateways. All served within 40 s.

## What is left

A clock that is slow by less than the outage looks like a right one after a shorter outage. [The limits](../docs/reference/limits.md) have it.
On a link that works one way only, the marks stay until the clocks are set right, since no round trip can date a heartbeat.
