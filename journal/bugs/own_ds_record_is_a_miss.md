# An island missed its own DS record until it had heard from the child's island

Script: `own_ds_record_is_a_miss`. Found by the independent check of the clients and connectors.

**How it showed.** Earth owns the zone sol., which delegates tharsis.sol. with a DS record. Tharsis has that suffix, and the link is down. A host at Earth asks for the DS set of tharsis.sol., which is a record of Earth's own zone. It gets SERVFAIL and a ticket for as long as the link is down, and Tharsis is asked for a record that it cannot have.

**Cause.** `Walk.zoneFor` looked for the parent only if the child's zone was known here.

**Fix.** It also looks at a name that is an island's suffix. This shares its rule with [the child's side](ds_denied_before_parent_is_known.md).

**Test.** `ZoneAboveTest.aParentsIslandHasTheDsSetThoughItKnowsNothingOfTheChilds`. Without the fix it misses.

**Cost.** None.

## What the independent checks tried

The independent check asked for the DS set of another island's suffix where the zone above was a failing resolver's. When the resolver gave up, another host's ticket for that name's address was refused too (`ds_lookup_refuses_pending_ticket`).
