# A late update undid a zone that was added again

Script: `late_update_undoes_zone_added_again`. Found by the independent check of updates.

**How it showed.** A datagram came 10 s late, after `zone remove` and `zone add`, and replaced the new file's address.

**Cause.** An order was noted only as an order, and signed updates are judged by names.

**Fix.** An order counts as a change of every name of the zone that it names. That covers `primary add` and the like too.

**Cost.** A clock that is N s slow is refused for N s after such an order.

**Test.** `LastChangesTest.anOrderChangesEveryNameOfItsZoneThoughItAltersNothing`.
