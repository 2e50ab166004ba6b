# A catalog's new member was denied until it was copied

Script: `restore_denies_member_until_copied`. Found by the independent check of the fixes of restores.

**How it showed.** After a restore the primary gave the catalog but not the member, and the parent gave NXDOMAIN.

**Cause.** Reading the catalog ended the doubt.

**Fix.** It ends once the catalog is read and each member has a zone.

**Test.** `CeilingsTest.norUntilItsNewMemberIsCopied`.

**Cost.** A member that never comes keeps the island's absent and wildcard names missing, until `rewind CATALOG`.

## What an independent check then tried

An independent check ran the script, and restored a catalog with a sound, a broken and a foreign member. The doubt outlasted a kill, and ended with `rewind` or when the broken member came. That member was broken before the backup too, and still made the wildcard of another suffix miss; `--explain` gave the cause and the cure.
