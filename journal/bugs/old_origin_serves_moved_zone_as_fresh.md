# An old origin served its frozen copy of a moved zone as fresh

Script: `old_origin_serves_moved_zone_as_fresh`. Found by the check of links, feeds and misses.

**How it showed.** A zone moved to Luna and was changed there. Earth's operator had not yet removed it, and three days later Earth gave the old address with an age of 0.

**Cause.** An island's own zones have no age, and a ceded zone is still its own.

**Fix.** From format 4, `Moves` notes when the island came to have a ceded zone, and `Zones.ageMs` ages each own zone under another's suffix from then. It is fresh again if the suffix returns.
The time is not in the zone's own info, since a time there means that the zone follows a primary.

**Test.** `MovingZoneTest.theOldOriginsCopyAgesUntilTheSuffixReturns`. Without the fix it is not stale.

**Cost.** One more map lookup for each answer from an own zone. There is one time for the island, so a zone that is ceded while an earlier one is still there looks as old as that.
A zone that follows a primary or a resolver goes on aging by that source.

## What the independent checks tried

The independent check moved a zone from an island of three, and all three gave its age alike through an upgrade and a power cut. It found that the age runs only from when the island hears of the move or enters format 4, so a copy three days old could look fresh (`moved_zone_ages_only_from_the_news`).
