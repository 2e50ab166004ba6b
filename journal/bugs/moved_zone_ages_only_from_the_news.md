# A moved zone aged only from when its old origin heard of the move

Script: `moved_zone_ages_only_from_the_news`. Found by the independent check of [the fix that made such zones age](old_origin_serves_moved_zone_as_fresh.md), which missed this case.

**How it showed.** A zone moved to Luna while Earth was cut off. Earth heard of it three days later, gave its copy an age of seconds, and denied Luna's new name as fresh.

**Cause.** `Moves.ageCeded` counted from the log entry in which the island noticed.

**Fix.** It counts from the order. An authority's versions are times, so that is the later version of the old and the new owner's terms.

**Test.** `MovingZoneTest.theOldOriginsCopyIsAsOldAsTheMoveThoughItHearsLate`. Without the fix the age leaves out the two days of the cut.

**Cost.** Only a party's last statement is kept. If either party's terms were stated again before the news came, the age counts from then.
A move that no authority stated can make the copy look as old as an earlier statement.
