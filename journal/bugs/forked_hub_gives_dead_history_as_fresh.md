# A hub gave its side of a fork to a new subscriber

Script: `forked_hub_gives_dead_history_as_fresh`. Found by the independent check of the operator's tools.

**How it showed.** Ceres subscribed behind a hub whose history had forked from Earth's. It got the hub's side, and Earth's heartbeats kept that fresh, so it denied a saved name with no mark or alarm.

**Cause.** Only subscribers that already had a place in the zone were told of the fork. A new one was sent the hub's kept copy.

**Fix.** A hub sends no copy of a forked zone. The subscriber fetches its names from the origin until the hub adopts. Reading showed a second way in: the news of a fork could overtake a copy, and was then ignored. In format 4 that ends the session, so the copy is dropped. That part has no test of its own.

**Test.** `RollbackTest.aHubGivesANewSubscriberNoCopyOfAForkedZone`, in both formats. Without the fix the new subscriber held the zone whole.

**Cost.** The new subscriber has only a partial replica until the hub's operator adopts.

## What the independent checks tried

The independent check read the change and ran the script again, and the new subscriber did not deny the name. It tried no variant.
