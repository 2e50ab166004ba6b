# A forked zone that was published again stayed withheld

`forked_zone_published_again_stays_withheld`. An independent test of the fix that withdraws a hidden forked zone found it. That fix had caused it.

**How it showed.** After a fork, `hide` and `publish`, every name of the replica missed until an adoption.

**Cause.** Only an adoption undid `Replicas.withdraw`.

**Fix.** `Replicas.place` shows the zone again when its apex is listed again. If this island has been restored, the zone waits for `serve-stale` or an adoption, as other forked zones do.

**A first attempt** missed that a recovery counted as over once only withdrawn zones were left. By reading, a later `publish` would then have shown the backup's replica with no order. A recovery now lasts while a zone is withdrawn.

**Test.** `RollbackTest.aForkedZoneThatIsPublishedAgainIsShownAsItWas`. Without the fix the zone is not shown, and after a restore `serve-stale` is refused.

**Cost.** None known.
