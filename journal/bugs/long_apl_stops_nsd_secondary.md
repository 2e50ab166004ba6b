# A record of many items stopped NSD, and a name of many types BIND

Script: `long_apl_stops_nsd_secondary`. Found by the independent check of the clients.

**How it showed.** The gateway took an APL or HTTPS record of 70 items, or 101 types at one name. The secondary then failed every transfer.

**Cause.** `Admission` counted neither. NSD holds 64 fields of a record, and BIND by default 100 types of a name.

**Fix.** `SecondaryLimits` refuses an update past those counts. An SPF record's strings count too (`long_spf_stops_nsd_secondary`).

**What failed.** The first mend (76bd4ff29) held every zone to them. The independent check found that a followed zone which 0.7 had taken then failed every AXFR, and so was never compared again (`held_long_apl_ends_comparisons_after_upgrade`). That was worse than the bug.

**What is left.** A zone file or a primary can still bring such a record.

**Test.** `SecondaryLimitsTest`.
