# A zone that is removed just after a deep rollback stays served at other islands

Found by the independent check of rollbacks. New with e58660a7: the commit that was compared from before it drops the zone. The fix's journal entry accepts this cost, but neither the known issues nor the `forked-history` row of feeds.md names it.

**Promise.** O11: `zone remove` removes a zone from every island.

**How it shows.** An origin forgets 17 additions of zones, and removes a zone that it never forgot before it is heard again. A day later a whole replica still answers from that zone. `forked-history` is raised and counts it, so an operator is told.
After `hide` in place of the removal, lookups stop, but the whole copy is kept and the alarm says that it can be exported. Before the fix it was dropped. A partial replica of the hidden zone is dropped.

**Cause.** `Numberings.reusedFrom` (line 69) gives 0 after a denial, so `Heartbeats.letGo` takes every zone that leaves with that list for forgotten.

**Repeats.** 2 of 2. Not when only 3 additions are forgotten.

**Why the fix stays.** It is open, with its script, `removal_after_deep_rollback_stays_served`. Without the fix the replicas drop the only copies of forgotten zones in silence. With it they keep a zone too many under an alarm, and `adopt` ends that. The origin keeps too few of its additions to tell the two apart.

**In 0.5.** [Timelines](../timelines.md) replaced `Numberings` and `Witness`, and ended what was left open here.
