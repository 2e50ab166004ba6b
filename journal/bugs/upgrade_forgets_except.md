# The upgrade forgot what `resume` had left out

Script: `upgrade_forgets_except`. Found by the independent check of the fixes of leaks and rights.

**How it showed.** A suffix that was left out under 0.5.0 was resumed by `resume --all` after the upgrade.

**Cause.** What was left out was kept in a new field, which old rows lack.

**Fix.** It is derived: once an order has been given, each name that still waits, and that no saved order resumes, is left out. The field only carries those names across a restore.

**Test.** `OwnSuffixesTest.whatARowOfFormat5LeftOutStaysSo`, for a finished order and a saved one.

**Cost.** A suffix that the island learns of while an order is saved must be resumed by name.

## What an independent check then tried

An independent check left a zone out under 0.5.0, and upgraded the island. `resume --all` passed the zone over, and said to name it.
