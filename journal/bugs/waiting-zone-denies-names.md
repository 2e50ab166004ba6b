# A zone that waits under `primary-behind` denies its primary's names

[Caveats](../caveats.md) have since mended it. It is what was left of [KW4](primary_removed_and_added_is_never_followed.md). Found by the independent check of the fixes to followed zones.

**How it shows.** A primary has an older serial than the island, and a name that the island lacks. The island denies that name, at its own serial. The denial is marked stale only after the zone's bound.

**Cause.** The alarm changes no answer. The zone is served and ages, as if its primary were out of reach.

**A failed attempt.** The log entry that raises the alarm also withheld the zone, as a restore does. The name then missed at the origin, and the test passed. It was not kept:

- Every name of the zone missed, also those that both sides have. One mistyped serial at a primary would take the zone down, against X1. `aZoneThatWaitsGoesOnAnsweringWhatItHas` now shows that.
- Two tests failed, since that flag means a restore's doubt. A primary that was behind was copied whole 15 times, not once. A lagging address raised the wrong alarm.
- By reading, other islands' replicas would go on denying, since a zone list does not carry the flag.

| other option, judged by reading | why not |
|---|---|
| Refuse `primary add` for an older serial at every island | It does nothing for a primary that goes back later. Taking an older serial would need `zone remove`, which has no undo. |
| Make only denials miss | This is the right fix, and is left to try. It needs a new flag in a zone's state and in the zone list, which 0.5 cannot read. Partial replicas must then drop the denials that they hold, and the origin must park requests for them. |
