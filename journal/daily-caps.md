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

That is 0.14 MB a month. The simulation counts every datagram against any 24 hours.

## Wrong guesses

- Nothing left unless a full datagram would fit, and repair went on after changes had stopped. Together they used up the quarter that is kept. The simulated miss just passed; on real processes it did not. Small frames now use the rest, and the test asks for four misses.
- A neighbour behind a NAT gets some datagrams at two addresses, below the place where they were counted. Each copy is now paid for.

## Caps that bind

Two seeds in 25 now draw caps that their load reaches. Five of the first 84 passed a cap. The count begins again when a sender loses its store or its clock jumps, and they pass once the check does so too.
Counting by elapsed time would outlast a jump, but a site that runs an hour a day would then wait 24 days for one day's bytes.

A name that was held on demand and changed each minute used up the quarter for misses, since changes and answers share one ordered stream. The hop cannot tell them apart, so the origin now keeps changes back while only that quarter is left.
It cannot keep them all back: an answer takes effect only with its zone's changes. They leave in small replies until that zone is sealed.

The same test showed a second fault. A feed went on writing one message for each change while the cap held them, and 90 were waiting after 100 minutes, which is days of that cap. Nothing bulky is written now until it can leave.

By reading, a report of spending that was proposed again could overwrite a later one. The sender then waited for ever for its own record. The higher total now stays.

## What it costs

Under 140 kB a day, each datagram waits for a commit. Routes and `expected_at` know nothing of caps. TCP's own packets are not counted: an estimate would be no hard cap, and closing the connection would keep out the plan that lifts it.
