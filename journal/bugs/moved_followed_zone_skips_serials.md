# A followed zone skipped the serials of its move

Script: `moved_followed_zone_skips_serials`. Found by the independent check of the connectors.

**How it showed.** The primary went from serial 2 to 5 between the deed and the new island's `primary add`. Subscribers skipped to 5, and lost their earlier history.

**Cause.** A subscriber's history goes on only from a first version with the records that it ended with. The new island began with the primary's newest copy.

**Fix.** It asks for the IXFR from the deed's serial, and undoes it on that copy (`EarlierVersion`). If the result has the papers' digest, the zone begins with it, unconfirmed, and then takes each serial as any followed zone does.
An IXFR that breaks off is tried again, unless `rewind` says to skip.

Two other ways were weighed, and not built. The new island need not have a replica to start from. An export carried from the old island would add a step to the move.

**Test.** `FollowedMoveTest.theSerialsThatThePrimaryGaveDuringTheMoveAreNotSkipped`.

**Cost.** One more IXFR, a second copy of the zone while it is built, and 64 bytes of heap for each edited record. Answers are marked stale until the zone has caught up.

**What still skips.** A primary whose IXFR does not reach back, as ever. By reading, so does a zone that is followed before its papers come, or at an island that was ever restored, which may have shown later serials.

## What an independent check then tried

An independent check moved zones while the primary changed TTLs, letter case, aliases and SOA fields: a catalog's member three times, once with the subscriber cut off and the new island killed, and a zone of 60,000 names. The subscriber had every serial, but in a small move marked its answers stale for 60 s after it had caught up (`moved_followed_zone_stays_stale`). A move to an island that was once restored does skip (`followed_zone_skips_at_once_restored_island`). A move from such an island is refused under `primary-behind`, as in 0.5.0 (`followed_zone_from_restored_island_is_refused`).
