# A zone that only replies had told of was denied once it moved

Found by seed 4005800 on `91ac45b1`. **Fixed.**

**How it showed.** An island answered a name of a new zone, and 100 ms later refused it as being in no zone. With a whole replica of the zone above, the answer was NXDOMAIN.

**Cause.** A reply had brought the zone before any list did. The zone then moved, so its origin ended the subscriptions, with a last seal. The island dropped the empty replica, since its list lacked the zone and nothing else would ever have removed it. But that list was older than the zone.

**Fix.** The replica stays as a remnant, in which every name misses, until a list comes that was made after that reply. The time is capped by the island's own clock, so that an origin's fast clock cannot keep it for years.

**Test.** `BusyMoveTest.aZoneThatOnlyRepliesHaveToldOfMissesUntilAListComes`, which gets NXDOMAIN without the fix.

**Not changed.** An unlisted replica still goes at once if a reply says that its origin has no such zone, or if it is empty when the streams start over.
