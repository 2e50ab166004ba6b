# A late datagram undid a load

Script: `late_datagram_undoes_zone_load`. Found by the independent check of the clients.

**How it showed.** An update of `www` was held up for 6 s. Its sender loaded an export with the old address, and the update then applied.

**Cause.** A load states every name of its zone, but only the names in its difference were noted, and nothing if that was empty.

**Fix.** An order's note in the history of orders counts as a change of every name of the zone that it names. That note is made as the order begins, so updates that come later and wait behind a large load are not refused for it.

**Cost.** A clock that is N s slow is refused for N s after any such order, even a dry run.

**Test.** `LastChangesTest.anOrderChangesEveryNameOfItsZoneThoughItAltersNothing`.
