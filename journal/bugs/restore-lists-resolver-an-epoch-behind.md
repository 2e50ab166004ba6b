# After its way out had been restored, an island dropped every outside name at any `unsubscribe` or move

Script: `restore_makes_unsubscribe_drop_outside_names`. Found by the independent check of the operator's tools. Version 0.3.0 has it too. The same check found the false fork below, which 0.3.0 does not have (`resolver_change_after_restore_forks_its_zone`).

**How it showed.** Earth had a resolver, and had been restored. In a blackout Mars unsubscribed from an unrelated zone of Earth, and all its outside names missed. A move of one of Earth's suffixes did the same.

**Cause.** `Restoration` wrote the new epoch's first list before it moved the resolver's zones into that epoch, so their listings kept the old one. Replies gave the replica the new one, and `Replicas.place` empties a partial replica whose epoch is not its listing's.
A new staleness bound listed the zone again under the same number in the right epoch, which an island in format 4 took for a fork.

**Fix.** The resolver's zones move first. For origins that an earlier version restored, an island in format 4 keeps a replica that is in the epoch of the list itself, and takes the corrected listing as the same history.

**Tests.** `RestorationTest.aResolversZoneIsListedInTheNewEpoch` and `KeptOutsideNamesTest`.

**Cost.** None is known. An island that still runs 0.3 keeps the bug towards an origin that 0.3 restored.

**An attempt that was replaced.** The origin could keep the wrong epoch when it lists the zone again. That left the false fork towards an origin that still runs 0.3.

**An independent check of the fix reports:** "Both scripts pass, and outside names outlasted unsubscriptions, a move, a restart and a new bound after real restores by 0.3.0, with either island still at 0.3.0 where the fix applies, and with three gateways upgraded one by one. Four real rollbacks of a resolver's zone each raised `forked-history`, and `adopt` mended them."
