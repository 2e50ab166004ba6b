# A record of many items stopped NSD, and a name of many types BIND

Script: `long_apl_stops_nsd_secondary`. Found by the independent check of the clients.

**How it showed.** The gateway took an APL or HTTPS record of 70 items, or 101 types at one name. The secondary then failed every transfer.

**Cause.** `Admission` counted neither. NSD holds 64 fields of a record, and BIND by default 100 types of a name.

**Fix.** New records past those counts are refused.

**Cost.** That holds for a primary's zone too, which then raises `transfer-failed`. Stored records are still served.

**Test.** `AdmissionTest`.
