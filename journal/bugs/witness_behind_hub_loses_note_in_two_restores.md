# A witness behind a hub ends the wait without the note that it held, after two restores

**Promise.** G13. The known issue excuses a lost `hide` only if no island heard first knows of it. Ceres was told of it, and Ceres's answer ends the wait.
**Harm.** Earth hides vault.earth. after its backup. It is restored, hides another zone while still under `hiding-unknown`, loses its folder and is restored again. The alarm ends, vault.earth. is public, and the hub reads its record. Ceres no longer has the first note.
**Cause.** `Hiding.hold` replaced the note with one that the origin wrote while in doubt, which lacks the earlier orders. The old note was returned only to the origin's epoch of that moment, and the transport drops that at the next restore. `Hiding.testify` then answered with the new note alone.
**Repeats.** 2 of 2 on main, and the control passes. An earlier form, in which Ceres's link returned only after the second restore, leaked in 1 of 2.
**Old or new.** The leak is new (149fc890). 455922ac does not get the order back either, but stays under `hiding-unknown` and sends nothing (2 of 2, one of each form).

An independent check of the fixes found this, with the script `witness_behind_hub_loses_note_in_two_restores`.

**Fix.** An island keeps the last note of each of the origin's epochs, and returns them all. The newest goes first, so that what it published is not hidden again.
The origin remembers only 1,000 publications, which an old note can outlast, so it takes each note of an earlier epoch only once.

**Tests.** `WitnessBehindHubTest.soItDoesAfterRestoresThatHidOtherZones` fails without the fix, with one restore in between and with two.
In `HidingTest`, `aNoteOfAnEarlierEpochHidesNothingThatALaterOnePublished` fails with the oldest note first, and `aNoteOfAnEarlierEpochHidesNothingOnceItsPublicationIsForgotten` fails if a note counts twice.

**Cost.** For each restore after which the origin changed its patterns, every follower keeps one more note for good, and sends it with each opening at the origin.

**Not taken.** Dropping the old note at the first one that is written out of doubt. The wait can end on the word of an island that never knew of the order, so that note may lack it too.

**An independent check of the fix reports:** "Its script passes. Four restores from one backup, with hides and publications between them and a restart of the three-gateway hub, left the right zones hidden and public at all eight steps."
