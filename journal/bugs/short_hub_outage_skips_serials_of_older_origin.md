# A short outage of an older hub cost an upgraded island its history

Script: `short_hub_outage_skips_serials_of_older_origin`. Found by the independent check of the fixes to routes, which caused it.

**How it showed.** Earth and the hub Luna ran 0.3, and Tharsis was upgraded. Luna was down for four and a half hours, just before a blackout. Tharsis then skipped 300 serials and took a full copy. With all three at 0.3 it skipped none.

**Cause.** `Bypass` left a silent hub sooner, whatever the formats of hub and origin. An older hub cannot be asked whether the origin keeps the history by its way, so the return closed the session at the origin too soon.

**Fix.** The short wait is undone where the hub is known to be below format 4, unless the origin is known to have it. There the six hours of 0.3 apply.
In one run each, the check saw no skip once either of the two was upgraded.

**Test.** `SilentHubTest.aHubInFormat3IsGoneRoundOnlyAfterSixHours`. Without the fix the hub has been left after five hours.

**Cost.** With such a hub, changes wait six hours, and a hub that still sends but takes nothing in is not gone round.

**What remains.** A return to an older hub just before a blackout can still skip serials after a longer outage, as in 0.3, or after a planned gap.
Planned gaps are still gone round, since an older hub whose contacts have ended would otherwise stop the feed for good.
`HandoverTest.aReturningIslandSkipsNothingThoughHubAndOriginAreOfFormat3` shows the skip, with a plan that takes the island away and brings it back. It is expected to fail, as `return-to-an-older-hub`.
