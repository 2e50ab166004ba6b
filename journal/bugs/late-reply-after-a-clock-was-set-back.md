# A late reply brought an old address under a new serial (W1)

Found by seed 44002971, at 2831b212. Luna showed an address of a moving zone that its origin had changed before that serial. The move only supplied the changes and the delay.

**Cause.** A late reply states the time of the latest request that its origin had. A name is taken from it only if it was asked for, or last dropped, no later than that. Luna's clock had been 53 minutes ahead for a moment, and the origin kept the greatest time that it had heard. So once the clock was right again, an old verdict passed for the answer to a later request.

**Fix.** The asker notes which times its clock passes twice. It takes no name from a late reply that states such a time, or a future one, if a reply with changes has overtaken it. The origin forgets a time that is over a day later than a request's.

| other option | why not |
|---|---|
| Never let a request's time go back. | Forecasts and the wait for a silent hub read that time, which could be a year ahead. |
| Stamp each name with a count of replies. | It is exact, but adds a word to every outstanding name for a rare fault. |

**Cost.** After a step back, the names of such a reply are asked for again, which takes a round trip.

**Test.** `SetBackAskerTest`. The simulation has the invariant already, in `MoveWatch`.
