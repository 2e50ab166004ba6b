# An override's denial was stored as an outside name's own

J3. Found by reading, beside [its twin for addresses](override_overtakes_a_finding.md).

**How it showed.** An override was set during a look. Another gateway served it to the resolver, and the leader took its denial of other types for the real one, for every island.

**Cause.** A denial is judged by the overrides as the look begins. The command could not repeat that, since a verdict keeps no SOA.

**Fix.** Each finding is logged as `Judged`, with how far the name's override had reached as the look began. It is refused if that has grown. Replies that were kept from an earlier look are dropped in that case too.

**Cost.** A few bytes in each finding, and one more look when an override is set during one.

**Test.** `OutsideTest.aDenialThatAnOverrideOvertakesIsNotStored`.
