# A whole zone's preloaded alias is not followed

**Fixed.** Script: `moved_alias_of_preloaded_name_is_not_followed`. Found by the independent check of the readers.

**How it showed.** A feed moved a preloaded alias to another outside name, which then missed for a whole outage.

**Cause.** Only a reply or a ticket brought an alias's new target.

**Fix.** `Keeper` [wishes](../wanted-names.md) for it. The wish for a resolver's name stays when it is met, so that a name which is pushed out is not asked for again.

**Test.** `OutsideTest.theOutsideTargetOfAWholeZonesHeldAliasIsAskedForOnce`.

**Cost.** One request and two rows for each such target.

## What an independent check then tried

An independent check saw the script pass, and the same with a third island's whole zone. The alias was not followed if that zone was held name by name, or was the island's own (`moved_alias_elsewhere_is_not_followed`).
