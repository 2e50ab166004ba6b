# A new key kept the records of another view

Script: `new_key_keeps_other_views_records`. Found by the check of existing DNS servers.

**How it showed.** BIND chose between an internal and a public view by TSIG key, both at serial 1. After `primary add` with the public key, the gateway went on serving the internal records, and applied the public view's IXFRs on top.

**Cause.** `FollowedZones.attach` asked for a whole comparison when the address or the catalog entry changed, and not when the key did.

**Fix.** From format 4 a change of key asks for it too. A catalog's new key reaches its members by the same path.

**Test.** `ChangedSourceTest.anotherKeyHasTheZoneComparedWhole`, in formats 3 and 4. Without the fix no AXFR was asked for.

**Cost.** Each rotation of a key costs one AXFR for each zone that uses it. Comparing only the key's name would spare that, but a secret can be moved between views under one name on two servers behind one address, so the whole key counts.

**What is left.** A key that is changed while the island is still in format 3 leads to no comparison.

## What the independent checks tried

The independent check ran the script again with BIND's two views, and the zone was compared and ended right. By reading, a catalog's new key reached its members, and the change took effect only in format 4.

The fix also mends `wrong_new_key_reported_as_followed`: `primary add` waits for the whole comparison, and so reports a wrong key. That was noticed when its script passed, and it has no test of its own beyond the one above.
