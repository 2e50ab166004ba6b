# A secondary mixed two histories after a chosen serial or a rewind

It was left over from [the fix for the two sides of a fork](secondary_mixes_two_sides_of_a_fork.md), and found by reading.

**How it showed.** After `restore --serial` or `rewind`, a zone counts through serials that it had shown after the backup. A secondary at one of them was sent the steps of the new history.

**Cause.** The island does not know how far its earlier life got, so it noted no serials as reused.

**Fix.** From format 4, either order marks the zone's following serials as possibly reused. A gateway answers an IXFR from one of them with the whole zone.

**Tests.** `TransfersTest.afterARewindSecondariesWithOneAddressAndKeyEachTakeTheWholeZone`, and `EarlierLifeTest.serialsAfterAChosenOneMayHaveBeenShownBefore`.

**A first fix fell short** (`secondaries-share-an-address`). It sent steps to a client that had taken the whole zone once. An IXFR names only a serial, so two secondaries with one address and key look the same.
Counting the transfers that ended at each serial fails too: both secondaries ask from the dead one's serial once the zone passes it, and either may ask first.

**Cost.** One row for such a zone, and its secondaries take it whole at every change. That ends when the operator raises the serial by over 2,000 million (`theStepsReturnOnceTheSerialIsRaisedPastAnyThatARewindRepeats`).

**Where the end is known.** If an apex owes no leap, the island has its last serial on record. `zone add --keep-serial` then marks only the serials up to that one, and steps return beyond it (`EarlierLifeTest.aKeptSerialRepeatsNoneBeyondTheLastThatTheIslandKnowsOf`).
A `rewind` under `older-serial` or `primary-behind` marks no more than that either. The other cases come after a loss of state, and a neighbour's serial is no bound there, since a secondary can be ahead of it.

A secondary at the very serial that the island has sees no reason to ask, and is set right at the next change.

**A lead that was no bug.** `RestoredSerials` has one row for each apex that a restore began, which the next restore overwrites. So the rows do not grow with time, and are no more than those kept for removed zones.

**An independent check reports:** "with BIND as secondary, `restore --serial` gave one whole transfer and then steps, but `zone add --keep-serial` after a restore still mixes histories; `rewind` was not run."

**An independent check of the fix reports:** "With dig, every IXFR after `restore --serial` gave the whole zone until the serial was raised by 2,000,000,001. After `--keep-serial`, steps returned just past the last old serial."
