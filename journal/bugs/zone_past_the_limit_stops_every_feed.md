# One zone too many stopped every feed of its island

Script: `zone_past_the_limit_stops_every_feed`. Found by the independent check of sizes.

**How it showed.** An island of a million zones took one more. A new subscriber rejected its whole list, under `feed-rejected`.

**Cause.** Only the receiver knew the limit.

**Fix.** `ZoneLimit` refuses the zone at `form`, and wherever an own zone begins: `zone add`, a primary's first copy and `resolver add`. A receiver takes a list of up to two million, since an origin at 0.7 may have passed the limit already. The count of zones now takes no time.

**Test.** `ZoneLimitTest`, with a limit of two. Only the script shows that an order meets the real one.
