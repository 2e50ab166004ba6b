# A child's island denied its DS record until it had heard of the parent zone

Script: `ds_denied_before_parent_is_known`. Found by the check of links, feeds and misses.

**How it showed.** Earth's `sol.` delegates `tharsis.sol.` with a DS record. Tharsis had asked for no name of Earth's, and answered NODATA for that DS set from its own zone.

**Cause.** `Walk.zoneFor` took a parent whose zone list had not come for no parent at all.

**Fix.** The lookup misses while the name above is under a suffix whose list is unknown. `Delegations.missesParent` tells the ticket's request to go to the parent's island.
If that island has no zone above, its list says so, and the child answers. The rule holds from format 4.

**Tests.** In `ZoneAboveTest`, `aChildsIslandAsksTheParentsForItsDsSet` and `theChildAnswersOnceItIsKnownThatThereIsNoParent`. Without the fix the first got NODATA, or REFUSED where the child had no zone.

**Cost.** The first such lookup takes a round trip. A half-upgraded island [keeps the old rule](ds_lookup_blocks_inbox_of_half_upgraded_island.md).
