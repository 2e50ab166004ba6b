# BIND's two salts at one serial merged its serials

Script: `bind_new_salt_skips_serials`. Found by the independent check of [the fix for a new salt](new_nsec3_salt_skips_serials.md).

**How it showed.** BIND published a new NSEC3PARAM one serial before it withdrew the old. The gateway refused the IXFR, and 36 serials became one.

**Cause.** Every serial of an IXFR was held to one NSEC3PARAM.

**Fix.** `IxfrAdmission` holds only the last serial to that.

**Test.** `IxfrAdmissionTest.twoSaltsAtASerialOnTheWayKeepEachSerial`. Without the fix it gets an AXFR.

**Cost.** The serial with two records can be shown while the IXFR is applied. A secondary that refuses two, and asks at that moment, must try again. A primary that rests at such a serial is still refused until it moves on.

**An independent check reports:** "reran the deleted script with BIND, and all 36 serials were kept."
