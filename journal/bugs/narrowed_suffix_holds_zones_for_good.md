# A suffix that is narrowed before its old island is heard holds zones back for good

Script: `narrowed_suffix_holds_zones_for_good`. Found by the independent check of the fixes to hiding.

**How it shows.** Luna gets `lab.earth.` while Earth is cut off, and the authority corrects that to `moon.lab.earth.`. A day after Earth was heard, Luna's zones there still miss at Mars, under `hiding-unheard`.

**Cause.** The doubt on the wide suffix still covered the narrow one, since only a suffix whose owner changed got a doubt of its own. Luna never asks about a suffix that is not its own.

**Fix.** At every move, each suffix within a doubt gets a doubt of its own, whoever has it.

**Test.** `EarlierIslandsTest.itIsNarrowedBeforeItsFirstIslandIsHeard`.

**Cost.** A suffix that is added within one in doubt takes one more question and answer.

**An independent check of the fix reports:** "Its script passes. A suffix that was added within one in doubt and taken away again had its public zone released once the old island was heard."
