# A zone file or a primary could put a DNAME at the apex of a zone with other names

`apex-dname-in-a-file`. Found while [mending the same hole in updates](large_transaction_refused_for_dname.md).

**How it showed.** The file was taken, and the DNAME hid all of its other names. Below the apex the same thing was refused.

**Cause.** `ZoneBuilder` asked for the owner's children, which the table does not count at the apex.

**Fix.** There it looks at the zone's names. Only those with nothing but NSEC3 records and signatures may lie below the DNAME, since a signed zone needs them.

**Test.** `ZoneFilesTest.onlyNsec3NamesMayLieBelowADnameAtTheApex`. Without the fix nothing is thrown.

**Cost.** A primary's zone of that kind is now refused at its next full copy. Stored zones open as before.

## What the independent checks tried

The independent check made such a zone under 0.3, upgraded with its file still in the config, and restored its backup. The zone was served throughout, and a load of its export was refused with the file and line.
