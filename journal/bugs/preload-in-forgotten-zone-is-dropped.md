# A name that was preloaded in a forgotten zone never came

Found by two unit tests, which failed once [the fix for forgotten zones](rollback-drops-partial.md) met [the one for late replies](forked_zone_blocks_bulk_replies_of_other_zones.md).

**How it showed.** A preload in a forked zone that no list has was called pending, but was never asked for, even after the fork had ended.

**Cause.** Misses in such a zone wait without asking, since no reply can fill it and a ticket would ask again after each. The adoption wakes tickets, but a preload has none.

**Fix.** An operator's order is asked for all the same. It asks only once, and its answer shows after the adoption.

**Tests.** `WaitingNamesTest.aForkedZoneHoldsUpOnlyItsOwnLateReplies` is unchanged. Without the fix its zone has one name of three. `ForgottenPartialTest` adopts with real feeds, whether or not a list ever had the zone: the replica goes, and the ordered name has its answer.

**A test that asserted the old bug.** `RecoveryTest.aReplicaThatNoListHasGoesIfItsOriginComesBackWithoutIt` wanted a forgotten zone dropped with no alarm. That is now asserted for format 3 only. In format 4 the zone must be forked, keep its name and age.

**Cost.** One request for each such preload.
