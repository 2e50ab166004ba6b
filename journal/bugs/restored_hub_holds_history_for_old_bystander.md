# History was kept for good for an island of 0.3 that never subscribed

Script: `restored_hub_holds_history_for_old_bystander`. Found by the independent check of the [fix for lost hubs](hub_lost_before_its_report_skips_serials.md), which had caused it.

**How it showed.** After a hub's restore, Earth kept all history for an island behind it that ran 0.3, and raised `history-held` a month later.

**Cause.** An island that has never written is taken to be able to answer a notice. One of 0.3 ignores it, and nothing looked again once its format was known.

**Fix.** A stand-in notes which zones it has only by a guess. They go as soon as the island is known to be of format 2 or 3.
The same check saw, by reading, that a hub passed a further hub's kept copy on to an origin of 0.3, which would show it as a backlog. That is now left out.

**Tests.** In `HandoverTest`, `nothingIsKeptForABystanderThatTurnsOutToBeOfFormat3` and `anOriginOfFormat3IsNotToldOfAFarHubsCopy`. Without the fix the stand-in stayed, and the report named the copy.

**Cost.** An island of 0.3 that a lost hub had not reported can still skip serials, as on 0.3.

## What the independent checks tried

The independent check ran the script again, which passed. It then upgraded the bystander while the origin was down, after the notice had been ignored, and history was still kept for it 62 days later (`upgraded_bystander_holds_history`).
