# A hidden zone leaks if its suffix moves in two orders

Script: `suffix_moved_in_two_orders_leaks_hidden_zone`. Found by the independent check of the fixes to hiding.

**How it shows.** One order takes a suffix with none above it from Earth, and a second gives it to Luna. Mars reads a zone that Earth hid, once Luna adds it from a file of its own.

**Cause.** `HiddenMoves.suffixesMoved` saw a move only if the suffix had an owner just before. So Luna neither waited for Earth nor believed it.

**Fix.** Each island remembers who last had a suffix that is nobody's, and takes the next order for a move from that island.

**Test.** `EarlierIslandsTest.itIsNobodysInBetween`, for the suffix and for a part of it, with a restart in between.

**Cost.** One stored entry for each such suffix. The new origin's zones wait for the last island, however long ago that had the suffix, unless it has left the federation.

**What remains.** An island that is formed or enters format 4 while the suffix is nobody's knows of no last island. That is the case of `hidden-moved-to-a-new-island`.

**An independent check of the fix reports:** "Its script passes. Zones hidden by name and by wildcard, and removed while the suffix was nobody's, stayed hidden when their island was cut off and the new one was restored in the vacancy."
