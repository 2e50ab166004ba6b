# A resolver's zone started its serial again after a move

Script: `moved_resolver_zone_starts_serial_again`, and K21. Found by trying the list of known limits.

**How it showed.** The way out for `net.` moved to an island that had never shown that zone. Its serial began at 1, so Tharsis raised `older-serial` and withheld the names until an operator ordered `rewind`.

**Cause.** The new origin had no means to know the last serial. A zone list has sequences and no serials, and the old origin's serial goes on rising until it is removed.

**Fix.** From format 4, an island that is sent such a zone with a serial no later than one that it showed from another origin tells the new origin that serial, and waits. The origin moves past it, which it may, since the serial is made up.
We thought of starting from the clock or with a leap. Both guess at the old serial, and a resolver's rises with every name that it fetches.

**Test.** `MovingZoneTest.aResolversZoneGoesOnFromTheSerialThatAnyIslandHasShown`. Without the fix the name still misses.

**Cost.** One more round trip for the first names after the move, and a new message on the `REQUEST` channel.

## What the independent checks tried

The independent check ran the script again, and saw by reading that the new message is sent and taken only in format 4. When it took a resolver's suffix from a dead island, so that a resolver for the root would take over, the names stayed pending with no alarm.
