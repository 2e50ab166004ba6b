# A repeated order took an older catalog

Script: `repeated_primary_add_takes_older_catalog`. Found by the independent check of the connectors.

**How it showed.** Only a lagging address of a catalog replied, and `primary add --catalog` was repeated. The older version was taken, and its newer members were removed from every island.

**Cause.** One row held both the version last taken and the only record of its serial. `primary add`, `primary remove` and the confirmation of a held removal each deleted it, to have the catalog read again.

**Fix.** One rule: a version that is older than one already seen proves nothing. Every SOA and copy of a catalog passes `Catalogs.read`, which refuses an older serial and has the log note a newer one.
That serial has a row of its own, which only a `rewind` under `primary-behind` deletes. A row of 0.5.0 gives its own serial.

It is the newest serial *seen*, and not the last one taken. A version whose removals wait is never marked as taken, though its additions are made, and an older one would remove those.

**Tests.** In `CatalogTest`: `anOrderToFollowItAgainTakesNoOlderVersion`, `norDoesTheConfirmationOfARemoval` and `aVersionThatWasOnlyPartlyTakenIsNotUndoneByAnOlderOne`.

The script first required the repeated order to succeed. That order now reports the refusal, as it does for an older zone. The script allows that, and also requires the alarm to stay.

**Cost.** One more log entry for each version of a catalog. A catalog needs a `rewind` if it moves to a server with a lower serial, or if a broken version is withdrawn without a new serial.

## Leads of the same check

- Members whose removal was held kept the old address and key. They now get the catalog's (`membersWhoseRemovalIsHeldGetTheCatalogsNewAddress`).
- When most members move to another catalog at once, they are held. That is unchanged: nothing is lost, an alarm says so, and `rewind` passes them on.

## What an independent check then tried

An independent check ran the script again, which passed. It also had 0.5.0 take a catalog, upgraded the gateway while only the lagging address replied, and repeated the order. The older version was refused, the alarm named the silent address, and the member stayed served, also at a neighbour on 0.5.0.
