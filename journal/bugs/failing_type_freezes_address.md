# One failing type froze a name's address

Script: `failing_type_freezes_address`. Found by the trials of public bug reports.

**How it showed.** A name moved to a new address, and to servers that fail AAAA. The new address was thrown away with the failed type, and the old one was served as fresh.

**Cause.** A look was taken whole or not at all.

**Fix.** `Renewal` joins a look with what is held. A type that got a sound reply is replaced. One that failed keeps its records, and gets [an age of its own](failing_outside_name_is_dropped.md), so AAAA goes stale while A stays fresh.

**Test.** `OutsideTest.aTypeThatFailsKeepsItsRecordsAndAgesWhileTheOthersChange`. Without the fix the name was dropped.

**Cost.** Such a name is looked up at the floor's pace, and not by its TTL.

**What is left.** If A itself fails, no other type is asked for, since A settles whether the name is an alias. The whole name then ages.

**A variant that the first fix missed.** `expired_type_freezes_address`: BIND with `stale-answer-enable` gives the failing type as an expired answer, and that still spoilt the whole look. For a held name it now counts as that type's failure (`OutsideTest.anExpiredReplyForOneTypeDoesNotFreezeTheOthers`).
A second reading also found that, in format 3, storing the sound part made the whole name fresh. So the types are judged apart only from format 4.

## What the independent checks tried

The independent check failed AAAA while A changed, in formats 3 and 4, and the new address was served. Where BIND served the failing type as an expired answer, the new address was still thrown away (`expired_type_freezes_address`). By reading, in format 3 each change of A started the failing type's age again.

The independent check of the repair ran the script again with BIND, and the new address came within a second.
