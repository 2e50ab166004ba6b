# Under `primary-behind`, a new type was denied (J2)

A reading of the journal found it, and `primary_behind_denies_new_type` showed it. A version with a mistyped serial gave `www` an MX record, and every island said that `www` had none.

**Cause.** `RefusedVersions` noted only new names, and a caveat stopped only NXDOMAIN.

**Fix.** Each added type gets [a caveat of its own](../caveats.md#in-08-wildcards-and-types). Its tickets wait for that caveat, and nobody is asked.

**Cost.** Each denial of a type reads the table of caveats a few times. An island at 0.7 still denies the type.

**Tests.** `PrimaryBehindTest.norAreTheTypesThatItAdds`, `CaveatsTest.aLackingTypeMissesAloneAndNobodyIsAskedForIt`, and the simulation's `PRIMARYS_NAME_IS_NOT_DENIED`.
