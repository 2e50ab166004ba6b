# Without a last step, another history's IXFR was trusted

Script: `ixfr_is_trusted_without_a_last_step`. Found by the independent check of the clients.

**How it showed.** A zone had taken no step since its first copy. BIND was put back from a backup and passed our serial. The gateway served a mixture of both histories as fresh.

**Cause.** A last step that could not be compared counted as the same, and the whole comparison came later.

**Fix.** [An IXFR is put only on records that are seen to be the primary's](../trusting-a-primarys-ixfr.md).

**Cost.** The first change after a copy, or after a step of over 64 KiB, waits for an AXFR.

**Tests.** `ChangedSourceTest.withoutALastStepAnotherHistorysIxfrIsNotPutOnOurRecords` and `norIsItWhileThePrimaryIsTooBusyForACopy`.
