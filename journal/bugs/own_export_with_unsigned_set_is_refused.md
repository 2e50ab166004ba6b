# `zone add` refused the gateway's own export

Scripts: `own_export_with_unsigned_set_is_refused` and `own_export_with_large_set_is_refused`. It has no id. Found by the independent check of the mends for memory. Two of those caused it.

**How it showed.** The runbook for an unsound zone removes it and adds its export. That was refused if the zone had an unsigned set, or one of over 64 KiB, and the zone stayed away.

**Cause.** The new checks had no exception for sets that a zone already had.

**Fix.** `--force` takes the file, and the runbook says so. The refusal itself does not mention it.

**Test.** The last step of `ZonesIT.aFirstSigningMustSignEverySet`, seen to fail without the fix.

**Cost.** None.
