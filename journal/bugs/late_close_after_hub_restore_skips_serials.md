# A close that came after a hub's loss made an island skip serials

Script: `late_close_after_hub_restore_skips_serials`. Found by the independent check of the [handover](new_upstream_skips_blackout_serials.md).

**How it showed.** A handover to a hub ended as a blackout began, so the island's close of its old session waited. The hub was restored meanwhile. The close then arrived, and the island skipped 300 serials.

**Cause.** The origin let the old session stand in for the lost hub, and any close ended it. That close rested on what the hub had said before it was lost.

**Fix.** Each loss sends a notice with a number of its own, also for an old session. Only a close with that number ends what is kept.

**Test.** `HandoverTest.aCloseThatRestsOnALostHubsWordEndsNothing`. Without the fix a copy was installed.

**Cost.** One more handover for such an island.

## What the independent checks tried

The independent check read the numbered notices against late, repeated and ignored closes, and ran the script again. It found no fault.
