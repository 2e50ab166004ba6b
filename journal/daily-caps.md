# A daily cap

## The problem

A site that pays by the byte needs a bound that always holds, and must still get its misses answered with 16 kB a day.

## Options

| question | weighed | chosen |
|---|---|---|
| which day | A calendar day allows twice the cap round midnight. A token bucket must give up its burst from the rate. | Counts for 25 hours, so the cap holds in any 24. |
| restarts | A count in memory lets a crash loop spend without end. | The count goes with the sender's progress into the custody. A sender is at most an advance ahead of it, and its successor takes that advance for spent. |
| where heartbeats thin out | At the origin, which does not know what else shares a relay's link. | At the hop, which drops pulses out of turn. Subscribers read the plan, and wait that much longer before they ask or raise an alarm. |

Only the chosen column was built.

## Figures

`CappedLinkTest`, 16 kB each way, with one feed and names on demand, headers included:

| | to the site | from it |
|---|---|---|
| an idle day | 3,077 | 1,456 |
| a miss | 656 | 539 |

That is 0.14 MB a month. The simulation counts every datagram against any 24 hours. Its seeds draw only caps that the link cannot reach, so they try the recording under faults, and not the waiting.

## Wrong guesses

- Nothing left unless a full datagram would fit, and repair went on after changes had stopped. Together they used up the quarter that is kept. The simulated miss just passed; on real processes it did not. Small frames now use the rest, and the test asks for four misses.
- A neighbour behind a NAT gets some datagrams at two addresses, below the place where they were counted. Each copy is now paid for.

## What it costs

Under 140 kB a day, each datagram waits for a commit. Routes and `expected_at` know nothing of caps. TCP's own headers are not counted.
