# An override was stored as an outside name's address

Found by seed 30300469, at 0df4812a.

**Cause.** Only the leader compared a resolver's reply with the overrides. Its state loop was stalled for 0.4 s while overrides were changed. The resolver fetched the newest from another gateway, and the leader judged the reply before it had applied that one. Its command then stored the address, for every island.

**Fix.** The command makes the same comparison, and is refused if it would store an override's set anew. The leader then looks again.

**Test.** `OutsideTest.aFindingThatAnOverrideOvertakesIsNotStored`.

An override's denial of other types had the same gap: see [J3](override_overtakes_a_denial.md).
