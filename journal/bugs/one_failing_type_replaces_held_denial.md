# Failing types replaced a held denial

Script: `one_failing_type_replaces_held_denial`. Found by the check of existing DNS servers.

**How it showed.** The resolver went on denying a name for A, and failed for the other types. After four looks the name "existed" on every island, as fresh.

**Cause.** A held name was known by its list of types, which a denial lacks. So it got the patience of a new name, after which the failures were stored.

**Fix.** Only a name with no verdict is taken without its failing types. For a held denial, a look that has only denials and failures confirms nothing and changes nothing.

**Test.** `OutsideTest.typesThatFailDoNotReplaceAHeldDenial`, which fails without the fix.

**Cost.** None was found.

## What the independent checks tried

The independent check ran the script again, and failed a held denial on islands of both versions. It stayed NXDOMAIN, went stale, and became fresh when the resolver was mended.
