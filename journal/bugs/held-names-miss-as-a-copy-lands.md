# Held names miss as a subscription's copy lands

**Open.** KO5. Found by an independent check before 0.4.

**How it shows.** A reply overtakes a zone's first full copy. The copy then takes the place of names that are newer than it, and is withheld until its deltas have come. The names miss meanwhile, and for a whole blackout if the contact ends then.

**Test.** `MissesTest.aHeldNameStaysAsACopyLandsThatIsBehindIt` is expected to fail. A first try with a small zone showed nothing, since a small copy does not use the channel of copies.

**Why it is still open.** No fix was built. The copy would have to catch up unseen, beside the partial replica, and an apex has only one zone. The gap at a split is [mended](split_drops_held_names_behind_a_backlog.md).
