# A restored old origin shows an older serial of a zone that moved

`restored_old_origin_shows_older_serial`. The independent check of the operator's tools found it.

**How it showed.** Earth showed Luna's zone at 160000001, and was restored from before the move. It served its dead copy at 100001301, also after it had heard Luna, until `zone remove`.

**Cause.** A neighbour tells only the serials of zones whose origin is the restored island, and a ceded zone is served whatever its heir's serial.

**Fix.** `LapsedZones`. From format 4 an own zone is withheld if the backup has it as moved, or once the island hears of a move that was ordered before the restore. A leap would only have shown dead records under a newer serial.
The alarm is `moved-before-restore`. The hold ends with `zone remove` or `rewind`, and [not with the suffix's return](undone_move_after_restore_shows_older_serial.md). A told serial still moves the zone meanwhile, in case it is rewound.

**Test.** `EarlierLifeTest.aZoneThatMovedAwayBeforeTheRestoreMisses`, and `oneThatMovesAwayAfterItIsServed` for the zone that must not be held.

**Cost.** The zone misses at its old island, also if that had never shown the new origin's. A move by `--local` after a restore can be taken for an earlier one, as it has no time of its own.

**What no evidence reaches.** Until the island hears of the move, it is like [any zone that outran the leap](k23-zone-outruns-the-leap.md). The directory keeps only a party's last terms, so a move looks later than the restore if either party's terms were stated again before the island heard it.
`EarlierLifeTest.aZoneThatMovedAwayShowsNoOlderSerialBeforeTheMoveIsHeard` shows the first of these. It is expected to fail, as `move-unheard-after-restore`.

**An independent check of the fix reports:** "Its script passes, and a signed zone kept waiting for its signer when the move was called off. The fix makes `zone export` fail after a restore in a move, and a suffix that returns still shows an older serial (two finds)."
