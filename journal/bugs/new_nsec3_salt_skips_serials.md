# A primary's new NSEC3 salt merged its serials

Script: `new_nsec3_salt_skips_serials`. Found by the independent check of the links and other DNS servers.

**How it showed.** Knot changed its salt, as it does each month. The gateway refused the IXFR and took an AXFR, so seven serials became one on every island.

**Cause.** The IXFR's additions were judged without its deletions, so the apex seemed to get a second NSEC3PARAM. Any new DNAME was refused in the same way.

**Fix.** `IxfrAdmission` replays the deltas for the names that they touch. A DNAME is taken at a new name, or in place of another, if the IXFR adds nothing below it.

**Test.** `IxfrAdmissionTest.aNewSaltAndADnameAtANewNameKeepEachSerial` got one step and a second AXFR without the fix.

**Cost.** The touched names' records are on the heap while they are judged.

**What is left.** A DNAME at a name that existed without one, or a name below a DNAME that the same IXFR removes, still leads to an AXFR. The records end right. Two salts at one serial were [mended later](bind_new_salt_skips_serials.md).

## What the independent checks tried

The independent check found every serial kept when Knot changed its salt, and when BIND did with no other change. When BIND's inline signing got a new salt and an edited file in one reload, one serial had two NSEC3PARAM records, and 36 serials became one (`bind_new_salt_skips_serials`).

**An independent check reports:** "only the BIND salt script was run, and passed; Knot was not."
