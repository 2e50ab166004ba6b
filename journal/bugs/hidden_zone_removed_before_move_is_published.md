# A hidden zone that was removed before its suffix moved was published

`hidden_zone_removed_before_move_is_published`. An independent test of [the message that names hidden zones](hidden-moved-without-export.md) found it.

**How it showed.** Earth removed a hidden zone and gave its suffix to Luna, which added it from a file. 19 of 20 lookups at Tharsis got its record.

**Cause.** `HiddenMoves` named only the zones that Earth still held.

**Fix.** It also names the removed zones that a pattern hides, and each pattern without a wildcard, if their suffix was this island's until now.

**Test.** `HidingTest.aHiddenZoneThatIsRemovedBeforeItsSuffixMovesStaysHidden`, with and without a wildcard. Without the fix, Luna hides nothing.

**Cost.** The new origin learns those names too, and each takes one of its patterns. A move reads the list of removed zones.

**Not covered.** A new origin that was last heard in format 3 is still not told, as it could not read the message (`hidden-moved-to-older-island`, in `OlderIslandsTest`). Nor does an old origin in format 3 tell (`hidden-moved-from-older-island`, in `HiddenAtOlderIslandTest`).
