# Names that changed zones were counted twice

Script: `resolver_add_drops_names_of_half_full_island`. Found by the independent check of held names. Two mends, the room for names and the handing over of names, undid each other.

**How it showed.** An island at two thirds of its limit lost 1,300 of 2,000 preloaded names for an outage, after `resolver add com.` at Earth.

**Cause.** `Intake` looked for a holding under the new apex only. A name that came in its new zone counted as unasked while its old copy still counted. It was declined, and then dropped from the old zone.

**Fix.** A name counts as held if it has a holding under any apex above it. A first try looked for its verdict in the old zone, which the same reply had already emptied.

**Cost.** Both copies are in memory for a while. Held names stop at 150% of the room in bytes, so an island that uses over three quarters of it can still lose some for a round trip. Leaving the old copy's bytes out would let a small gateway reach 200%.

**Test.** `ChangedZonesTest.theyAreNotCountedTwiceAgainstALimit`. A first test, by a split of an ordinary zone, passed without the fix.
