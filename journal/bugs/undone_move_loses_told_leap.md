# A move that was undone lost its leap, and a secondary mixed two lives

Script: `undone_move_loses_told_leap`. Found by the independent check of [the fix for a zone that has moved away](ceded_zone_leaps_past_its_heir.md), which had caused it.

**How it showed.** A twice restored Earth heard its neighbour while the suffix was away, and the move was then undone. A secondary kept 40 wrong names at Earth's serial.

**Cause.** Without the leap, the zone counted through serials of its earlier life that were not noted as reused.

**Fix.** All serials that the leap would have passed count as reused.

**Test.** The last assertion of `EarlierLifeTest.aZoneThatHasMovedAwayAndHasPassedTheToldSerialDoesNotLeap`.

**Cost.** If such a move is undone, secondaries take the zone whole at every change until its serial is raised by 100 million. No independent check has tried this fix.

**An independent check of the fix reports:** "After two restores and an undone local move, an IXFR from a serial of the earlier life got the whole zone. I ran that once, with no real secondary."
