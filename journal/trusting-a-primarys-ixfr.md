# When a primary's IXFR is trusted

A primary that was put back from a backup can pass our serial with other records. Its IXFR may then fit our zone, and give a mixture that never existed. Two scripts showed that: [one without a last step](bugs/ixfr_is_trusted_without_a_last_step.md), and [one with a comparison due](bugs/audit_applies_other_historys_ixfr.md).

**The rule.** An IXFR is applied only if the primary's last step is ours, or if its steps lead from our records to the primary's whole copy. `Check.takeNewer` has it.

| option | verdict |
|---|---|
| Apply, and compare whole later | The old rule. The mixture gets a serial, and reaches every subscriber. |
| Compare first, but at most hourly | The mixture is back for the rest of each hour. |
| Compare first whenever the step is not seen to be the same | Chosen. |
| Compare whole at every check | [Built before, and reverted](bugs/primary-back-between-checks.md) for its cost. |

**Cost.** A change waits for an AXFR if it is the first after a copy, if the step before it was over 64 KiB, or if the primary keeps only its newest step.
Three things keep that down. A copy that is one serial ahead needs no IXFR. An IXFR that turns out to be the whole zone is dropped at its second record. And steps are compared as sets, so NSD's additions of records that are there already count for nothing.

A short journal may drop steps during that wait, so [they are fetched first and held](bugs/comparison_outlasts_nsds_journal.md).

A primary that never gives a copy is still followed by IXFR, after eight checks have waited for one.
