# The empty name above an override got NXDOMAIN

Script: `override_leaves_parent_denied`, and K18, from the project's own records.

**How it showed.** With `time.site.earth.` overridden, `site.earth.` was denied. A resolver that minimises its queries stops there.

**Cause.** The overrides' zone holds only the names themselves, and nothing looked for descendants.

**Fix.** A lookup that would end in NXDOMAIN gives NODATA if the name is above an override. `OverrideParents` works those names out once for each version of the overrides.
Storing them as entries would have needed counts, a migration and a second meaning for the zone's size. Commands follow the new rule from format 4.

**Test.** `OverridesTest.theNamesAboveAnOverrideExistWhileItDoes`. Without the fix it gets NXDOMAIN.

**Cost.** On an island with overrides, each NXDOMAIN allocates a name, and the first after a change reads all the overrides. This was not measured.

## What the independent checks tried

The independent check set and removed overrides two labels deep, in an own zone and a resolver's, and in a half-upgraded island. The names above got NODATA from upgraded gateways while the override stood, other islands still got NXDOMAIN, and no gateway went astray.
