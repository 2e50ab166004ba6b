# A fast clock at the origin made a followed zone look fresh

Script: `fast_origin_clock_freshens_followed_zone`. Found by the independent check of the clients and connectors.

**How it showed.** Earth's clock was an hour ahead, and the primary of a zone that it followed was dead. Earth called the zone stale. At Tharsis each new miss, and a subscription, made it fresh again. 0.3.0 has it too.

**Cause.** The time of the primary's confirmation was capped at the believed time of the reply or heartbeat, and not moved back with it.

**Fix.** From format 4 the confirmation is moved back as far as the message's own time was. A feed stores that amount for its last heartbeat (`aheadMs`), since a list or a full copy may be taken in a later command.

**Test.** `FastOriginTest`, for a whole and a partial replica.

**Cost.** One stored number for each feed, absent while the clocks agree.

**Left.** By reading, the time that a resolver's failing name carries in its own records (`ChainStep.readOwnAge`) is still by the origin's clock. No script shows that yet.

**An independent check reports:** "I ran an origin an hour fast with a dead primary, whole and partial replicas, a restart and 0.3.0 on either side; new replicas stay stale while the clock is fast, but once it is set right each miss makes a partial replica fresh again." That is [a bug of its own](corrected_origin_clock_freshens_followed_zone.md).
