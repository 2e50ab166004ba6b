# A new upstream made an island skip a blackout's serials

Script: `new_upstream_skips_blackout_serials`. Found by the check of links, feeds and misses.

**How it showed.** As a blackout began, a plan put Tharsis behind a hub that did not hold its zone. Earth then committed 300 transactions, and Tharsis got a full copy in their place.

**Cause.** `Reporter.isSettled` ended the old session once one heartbeat had come by the new way and the zones were level with it. A heartbeat shows neither that the hub holds the zone nor that the origin has heard of the island again. The close reached Earth first, and Earth let the history go.

**Fix.** `Handover`. The island asks its new upstream whether the origin keeps its history, after all its reports. A hub passes the question on once it holds the asker's zones and has reported them, and only the origin answers. The answer ends the old sessions. A new session asks again, so there is no timer.

**Tests.** In `HandoverTest`, `aNewHubWithoutTheZoneDoesNotEndTheOldSession` saw a copy installed without the fix, and `theOldSessionLastsUntilTheOriginHasHeardByWayOfEveryHub` saw the old session gone while the origin could hear nothing.
`anIslandOfFormat3IsNeverAskedAndTheOldSessionStillEnds` covers mixed versions.

**Cost.** The old upstream keeps the history for one more round trip to the origin. There are two new control messages, in format 4. An upstream of format 3 cannot be asked, so the old rule and its fault remain behind one.

**Rejected, and wrong guesses.**
- Waiting only until the hub holds the zone is not enough: the hub can be lost before its report has left.
- Asking the origin directly is not enough either. If the old way and the new share a hub, the origin cannot tell which of them a report came by.
- A hub that asked again for each new asker could trade questions for ever with another, while two plans disagree about which is upstream. So a session has one open question.
- The first tests passed without the fix. They added 500 zones to shrink each zone's share of history, but only zones that have history share it.

## What the independent checks tried

The independent check changed the plan twelve times among four islands, with up to two hubs in a row, and cut the subscriber off 0.3 to 5 s after each change while the origin made 160 large transactions. In six of those rounds one hub was half upgraded. No serial was skipped, and no old session was left.
