# Removed zones can fill a new origin's patterns

Script: `removed_zones_fill_heirs_patterns`. Found by the independent check of [the second form of an earlier fix](removed_zones_crowd_out_hidden_zone.md), which caused it. **Open.**

**How it shows.** A suffix moves with 990 removed hidden zones, to an island with 20 patterns of its own. The live hidden zone gets no pattern, and `hide` is refused. It is held back under `hiding-unheard`, and leaks once the old island is removed.
The first form leaked from 101 zones on, so this one stays.

**Cause.** `HiddenMoves.hear` sorts live names among removed ones, and the first that fit are kept.

**To try.** Tell live names in a message of their own, and keep that order.
