# A hub that was lost before its report made an island skip serials

Script: `hub_lost_before_its_report_skips_serials` (K13). Found by trying the list of known limits.

**How it showed.** A hub that was cut off from Earth gave Tharsis a copy that it had kept. The hub was then removed, Earth made 400 changes, and Tharsis got a full copy with no order.

**Cause.** When a hub was lost, its upstream kept history only for the islands that the hub had reported. A hub also let the origin drop the history after its kept copy, from which a new subscriber starts.

**Fix.** `StandIns`. The upstream of a lost hub keeps the hub's history for every island that the plan puts behind it, or did earlier in the session. It tells each of them. One that follows nothing of that origin closes its stand-in at once, and any other does so after a [handover](new_upstream_skips_blackout_serials.md). A hub reports its kept copy as one more need, which the status does not count as backlog.

**Tests.** `HandoverTest.aHubThatIsLostBeforeItsReportCostsNoSerial` removes the hub, routes round it first, or rebuilds it. Without the fix the origin kept nothing for the island. `theOriginKeepsTheHistoryAfterACopyThatAHubKeeps` found no such need in the reports.

**Cost.** After a hub's loss there is one message each way for each island behind it and each feed. An island that never answers holds history until it is dismissed, and raises `history-held`. The origin also keeps what a hub keeps for its copy: up to 1 MiB, or twenty times the copy. A change of plan works out each served feed's tree under the old plan too. An island that is known to be in format 2 or 3 could not answer, and is covered only if it was reported.

**Rejected.**
- Having the hub wait for the origin before it hands out a copy would leave new subscribers without the zone for a whole blackout.
- Having the subscriber refuse the copy and raise an alarm would still lose the serials.
- Keeping history for every island of the federation would cost a million stand-ins at a hub of 1,000 feeds and 1,000 islands.

## What the independent checks tried

The independent check restored a hub in six random handovers, and nothing was skipped. It did find that an island skipped 300 serials when its close of the old session arrived after the hub's restore (`late_close_after_hub_restore_skips_serials`). It also found that the fix made an origin keep history for good for an island of 0.3 that had never subscribed (`restored_hub_holds_history_for_old_bystander`).
