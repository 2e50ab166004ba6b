# A name between a zone and an undelegated zone below it was denied

Found by the independent check of clients, with the script `name_above_child_zone_is_denied`.

**How it showed.** `north.earth.` got NXDOMAIN while `www.lab.north.earth.` was answered.

**Cause.** `Walk` knew of empty names only above overrides.

**Fix.** Each snapshot counts the names above its zones and suffixes, in `Ancestors`. Those get NODATA. Each island goes by what it knows itself, so a hidden zone shows nowhere else.

**Test.** `CutsTest.aNameAboveAZoneOrASuffixExistsWhereThatIsKnown`.

**Cost.** Up to two probes for each NXDOMAIN. Signed zones were [mended later](signed-zone-denies-name-above-child.md).

## What an independent check then tried

An independent check asked for names above two undelegated zones at the origin, a whole replica and a partial one. All gave NODATA, also after a restart, and NXDOMAIN once the zones were removed. After a `hide`, only the origin gave NODATA.
