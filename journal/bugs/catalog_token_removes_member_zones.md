# A token for a catalog removed its members

Script: `catalog_token_removes_member_zones`. Found by an independent check of 0.5.0.

**How it showed.** A token for the catalog alone gave `rewind CATALOG`, and ten member zones were removed.

**Cause.** `rewind` checked the right only for its patterns. For a catalog it confirms a held removal, or takes an older list of members.

**Fix.** A catalog is rewound only for a token that covers all zones. Any other is refused if it names one, and its wildcards pass over catalogs.

**Test.** `OrderReachIT.aTokenForACatalogAloneDoesNotRewindIt` and `CatalogTest.aCallerWithNoRightToCatalogsNeitherConfirmsARemovalNorTakesAnOlderCatalog`.

**Cost.** None: every other order about a catalog needed that right already.

**Rejected.** Checking the right for each member. Which members go is known only after the next transfer.

## What an independent check then tried

An independent check reran the script, and no member was removed. It read the route and the command, which carries the caller's right. It tried no other input.
