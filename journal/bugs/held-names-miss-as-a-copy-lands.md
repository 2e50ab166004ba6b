# Held names miss as a subscription's copy lands

**Fixed.** KO5, later H8, and H9 where a hub had kept the copy. Found by an independent check before 0.4.

**How it shows.** A reply overtakes a zone's first full copy. The copy then takes the place of names that are newer than it, and is withheld until its deltas have come. The names miss meanwhile, and for a whole blackout if the contact ends then.

**Test.** `MissesTest.aHeldNameStaysAsACopyLandsThatIsBehindIt`, and for a hub's copy `BranchesTest.aCopyThatIsBehindTheNamesIsShownOnlyIfItCatchesUpOnTheirBranch`. A first try with a small zone showed nothing, since a small copy does not use the channel of copies.

**Cause.** An apex had only one zone.

**Fix.** The partial replica stays as the apex's [former zone](../former-zones.md), and answers until the copy is shown.

**Cost.** Its names get no changes meanwhile, and age.

The gap at a split is [mended](split_drops_held_names_behind_a_backlog.md).
