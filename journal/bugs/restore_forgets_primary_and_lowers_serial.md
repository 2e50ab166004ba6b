# A restore forgot a primary and lowered the serial

Script: `restore_forgets_primary_and_lowers_serial`. Found by the listing of known bugs (KW7).

**How it showed.** A numbered zone followed a primary to 2027010500, and was restored at 100 million.

**Cause.** The first copy ignored the ceiling that earlier backups had.

**Fix.** At an island with a backup, it must be under the ceiling, also if the numbered zone was removed first. `primary add` prints the `--supersede` that makes room.

**Test.** `CeilingsTest.aNumberedZoneFollowsAPrimaryOnlyUnderItsCeiling` and `soDoesOneThatWasRemovedFirst`.

**Cost.** One more order for such a zone. `restore_before_primary_add_lowers_serial` now gives it, and `aZoneThatIsFollowedAgainBeforeResumeWaitsForItsPrimary` jumps after the first copy.

Later jumps are still followed; see [the argument](../limits-without-a-fix.md#after-a-restore).

## What an independent check then tried

An independent check ran the script, and the primary's date serial was not shown. After the `--supersede` that the alarm asks for, the zone was followed. A restore with `--replace` then left the zone behind the leap, which did not happen with the folder lost.
