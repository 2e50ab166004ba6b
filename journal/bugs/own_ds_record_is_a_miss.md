# An island misses its own DS record until it has heard from the child's island

Script: `own_ds_record_is_a_miss`, in `checks/known/`. Found by the independent check of the clients and connectors. **Open.** No fix has been tried yet.

**How it shows.** Earth owns the zone sol., which delegates tharsis.sol. with a DS record. Tharsis has that suffix, and the link is down. A host at Earth asks for the DS set of tharsis.sol., which is a record of Earth's own zone. It gets SERVFAIL and a ticket for as long as the link is down, and Tharsis is asked for a record that it cannot have.

**Cause, from reading.** Walk.zoneFor looks for the parent only if the child's zone is known here. Zones.enclosing gives null at another island's suffix until its zone list has come, which makes the lookup a miss.
