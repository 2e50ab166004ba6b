# A `hide` during a recovery was lost at the next restore

Script: `hide_before_resume_is_lost_at_next_restore`. Found by the independent check of the fixes of leaks and rights.

**How it showed.** A zone was hidden before `resume`, and the neighbour dropped it as it adopted. The next restore of the same backup published it.

**Cause.** The origin told only its present subscribers, and only numbers of its present list. A subscriber kept no number at an adoption.

**Fix.** A restored origin keeps the numbers of its backup's list. It tells those of the hidden zones at each `hide`, and when an island opens a session for the first time or from an old epoch. The notice names the list's epoch apart from the order's. A subscriber keeps numbers at an adoption too. It also asks about the zones that it then drops, since a zone may have got its number after the backup.

**Test.** `LostHidesTest.aHideAtAnyStepOfARecoveryOutlastsTheNextRestore`, and the two after it.

**Cost.** A row for each listed zone at each restore, and a question at an adoption that drops zones. If the number is not in the backup and the origin is lost before it answers, no neighbour has seen the order.

**Rejected.** The question alone: a neighbour may adopt while the link is down.

## What an independent check then tried

An independent check lost the origin again before its `resume`, and before the neighbour's adoption, and also hid a zone that the backup lacked. The zone stayed hidden each time, and one that was hidden and then published was not hidden again. An origin at 0.5.0 went on feeding a newer neighbour whose adoption had dropped zones.
