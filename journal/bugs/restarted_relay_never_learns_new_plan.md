# A relay that restarted between two plans never took the second

Script: `restarted_relay_never_learns_new_plan`. Found by the independent check of the links.

**How it showed.** A relay was restarted on its intact disk after its plan had ended. Earth sent the next plan again and again, and the relay never took it.

**Cause.** Each start set the position read in every neighbour's log to 0. Earth, which could not be told, went on from the position confirmed, so the relay waited for a gap to be filled. An island's `--local` order did the same.

**Fix.** A start keeps the positions read (`Gossip.resume`), since they are stored with the statements. A local order must still read from the start, and gets the whole log [as a silent neighbour](wiped_relay_with_old_plan_stays_mute.md).

**Test.** `LostStateTest.aRelayThatRestartsBetweenTwoPlansLearnsTheSecondAtOnce` and `anIslandWithALocalOrderLearnsTheNextPlan`. Without the fix, Tharsis kept the old plan in the first, and got no update in the second.

**Cost.** Nothing more.

**Wrong turns.** Taking a batch across the gap was considered and dropped: statements are judged by the keys that those before them leave.
