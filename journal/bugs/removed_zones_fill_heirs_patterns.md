# Removed zones can fill a new origin's patterns

Script: `removed_zones_fill_heirs_patterns`. Found by the independent check of [the second form of an earlier fix](removed_zones_crowd_out_hidden_zone.md), which caused it.

**How it shows.** A suffix moves with 990 removed hidden zones, to an island with 20 patterns of its own. The live hidden zone gets no pattern, and `hide` is refused. It is held back under `hiding-unheard`, and leaks once the old island is removed.
The first form leaked from 101 zones on, so this one stays.

**Cause.** `HiddenMoves.hear` sorts live names among removed ones, and the first that fit are kept.

**Fix.** The limit on patterns no longer limits what a move hides. The old origin names every zone, live ones first. They take patterns until the island has 900, and the rest go into a set of names that has no limit.
That also ends the leaks past 990 zones.

**Test.** `CrowdedMoveTest`, with 2,100 removed zones, with no pattern to spare, and with a second move. It used to demand that a zone past the limit was held back, and now demands that it is hidden.

**Cost.** The set is in memory and in every checkpoint. It is not in the hiding note, which must fit one message, so a restore from before the move needs the old island's answer again.

**Not taken.** Only putting live names first would have left `hide` refused, and the removed zones open to a resolver.

**An independent check of the fix reports:** "Its script passes. I read the changed CrowdedMoveTest, which is stricter than the old one."
