# A gateway that starts with its clock ahead refuses for 5 s

Found by the simulation, seed 600569 at commit 00babdba. **Fixed where a majority of the island, not counting that gateway, runs. Otherwise open.**

**How it showed.** A gateway restarts with its clock ahead, and joins the log. It then refused local lookups for 5 s, and counted in no peer's fence round. The simulation allows 2 s. The full disk of a third node in that seed is not the cause.

**Cause.** This is the cost of [the fix of K36](k36-start-with-clock-ahead.md). The gateway cannot tell a wrong clock from an outage of the whole island. Its doubt ended early only if a majority confirmed its clock. Peers that contradicted it said nothing, as they reported only when their clocks moved.

**Fix.** From format 4 a gateway in doubt always reports its clock, and each peer whose clock is not ahead answers with a report of its own (`ClockPoll`). Once a majority of the voters have done so after that report, the rest cannot move the island's time up, and the doubt ends. No command or stored data changed.

**Tests.** `ClockTest.aGatewayThatStartsWithItsClockAheadAnswersAsSoonAsItHasJoined`, whose three cases fail without the fix. `oneSlowClockDoesNotEndTheDoubtOfARightOneAfterAnOutage` guards the other side.

**Cost.** Each report of a clock that is ahead draws one from every peer. A leader with such a clock reports every 10 s.

**A peer that starts later** never answered, since the question lay in the part of the log that it replayed. Seed 4000407 on `91ac45b1` found that, after a power cut from which the third gateway came back 0.2 s after the others.
A gateway that joins now reports if any clock on record is ahead, at the cost of one log entry. `ClockTest.aPeerThatStartsLaterOutvotesAClockThatIsAhead` fails without that, and the seed passes with it.

**What remains.** With one clock on each side and the third member down, the gateway still waits 5 s for that member. Its peer may be the wrong one, after an outage, and taking that word alone would show old answers as fresh.
A peer that has run all along could say so, but a report has no field for it, and it would not help after a power cut, as in the seed. The simulation's check is unchanged, so seeds can still fail in this way.
`KnownBugsTest.aGatewayThatStartsWithItsClockAheadAnswersAtOnceThoughAnotherIsDown`, in `simulation`, is expected to fail.

**Two parts of that were mended later (KC34).** [An independent check](../checking-the-limits-without-a-fix.md) argued that only proposals need wait.

- Such a gateway passes its DNS queries to its peer, but after a power cut it refused them. It stopped asking for a floor once it had joined the log, which could be before the peer was able to give one. It now asks until it has one.
- Once a peer has contradicted its clock, it refuses commands until the doubt ends. Those of the moments before still bear its time.

`ClockTest.aFastClockBesideOnePeerDatesNoCommandAndHoldsUpNoQuery` fails without either. Its own view, and so HTTP and `/healthz`, still take 5 s. Answering by the later clock was not chosen, since it brings back K36.

**An independent check of the first fix reports:** "On real processes a gateway with a fast clock answered as soon as its status showed it had joined, against over 3.5 s later before the fix and beside a gateway of 0.3.0. In 16 restarts and outages of three and five gateways with a minority of wrong clocks, the restarted fast gateways and, after outages, those with right clocks gave the right age from their first answer."

## What an independent check then tried

An independent check killed three real gateways under updates and started two, one with its clock three days ahead. That one answered DNS after 2.3 s, and passed `/healthz` after 7.2 s. No reader saw an older serial then, or in later restarts. When the leader died just after such a gateway had started, updates stopped for 6 to 7 s, as in 0.5.0, while lookups went on.
