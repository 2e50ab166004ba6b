# A primary that was restored left wrong records for good

Script: `restored_primary_leaves_wrong_records`. Found by the check of existing DNS servers.

**How it showed.** BIND went back from serial 4 to its backup at 1, and its clients updated it past 4 again. The gateway cleared `primary-behind` and went on by IXFR. Six of eight names were wrong on every island, and the status was "healthy".

**Cause.** `Check` trusted an equal serial, and the history after it, even when it had just seen that primary go back. The alarm was the only trace, and the next confirmation cleared it.

**Fix.** A source whose primary was seen behind is *doubted* until it has been compared whole. The leader doubts it at once, in memory, and from format 4 the report of the failure stores the doubt, so it outlasts the leader and a later `primary-unreachable`.
A doubted source is still asked for its SOA first, so a primary that stays behind costs no transfers. Catalogs had the same mistake, and go through the same code. Another SOA at an equal serial now leads to a whole comparison too. Entering format 4 doubts every source that has the alarm.

**Tests.** `ChangedSourceTest`, and `CatalogTest.aCatalogThatWentBackIsReadWhenItsSerialReturns`. Without the fix the first had no alarm at the equal serial, and kept `old.earth.`.

**Cost.** One AXFR after a primary has gone back, and one at each retry while its records differ at an equal serial. The serials that the primary made before that comparison arrive as one.

**Ways not taken.**
- The script's own suggestion was to mark the zone `unchecked`. That makes every retry an AXFR while the primary is behind, and hides the zone's serial and age from `primary list`.
- The alarm could have been the mark. But a restore usually has a silent spell, whose alarm replaces it. For the same reason a failure no longer replaces an unreported "behind" in the leader's queue.
- Doubting every source on entering format 4 would mend zones that 0.3 left wrong. It would also merge the serials of every busy primary at each upgrade, so the changelog gives the step instead.

A primary that goes back and passes our serial between two checks [has its own file](primary-back-between-checks.md).

## What the independent checks tried

The independent check restored BIND, let `primary-unreachable` replace the alarm, killed the gateway, and took BIND past the old serial before the gateway returned. Both islands ended with the primary's records.
