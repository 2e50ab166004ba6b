# A member that moved to a lagging catalog was removed

Script: `member_that_moves_to_lagging_catalog_is_removed`. Found by the independent check of the connectors. It was a gap in the mend of KL12.

**How it showed.** A member moved to a catalog of which only a lagging address replied. It was removed from every island, with its history.

**Cause.** `SecondLook` took any other SOA for a change, and read an outdated version as proof that the member was not there.

**Fix.** It reads catalogs by [the same rule as a check](repeated_primary_add_takes_older_catalog.md). An older version counts as one that cannot be read, so the member stays.

**Test.** `CatalogTest.anOlderVersionOfAnotherCatalogDoesNotShowThatAMemberIsGone`, also where the newer version was seen and could not be taken.

**Cost.** Removals wait while any other catalog is behind.

## What an independent check then tried

An independent check read the change and ran the script again. The member stayed served on both islands, under `primary-behind`. It tried no other input.
