# A salvage of a damaged log could join two histories

Found by reading the code.

**How it showed.** In a test that builds the log by hand. A new leader replaces a follower's last entries, and damage loses just those writes. The salvage applied the old leader's entries, and then the new leader's that followed them.

**Cause.** It stopped only where the term fell.

**Fix.** Each leader begins its term with an entry of its own. In a damaged log, a term that rises without that entry ends the replay.

**Test.** `DiskFaultTest.aSalvageOfADamagedLogJoinsNoTwoHistories`.

**Cost.** None.

## Lost writes that end where a term begins

This is the second half of KL7 in `KNOWN-BUGS.md`. It was found by reading, and has no script. The first fix could not see it, since the term then rises with the right kind of entry.

**Fix.** The reader of a damaged log now says which entry was the first to be written after each stretch of lost writes. A term that begins with such an entry ends the replay, unless the island has one voter, whose entries are never replaced.
Storing each term's predecessor would be exact, but the logs of 0.5.0 lack it.

**Test.** `SalvageTest.lostWritesThatEndWhereATermBeginsJoinNoTwoHistories`, which failed with the old reader.

**Cost.** If the lost writes held no entry, and a term begins just after them, the salvage stops there without need. It says that the log is damaged, and up to where it holds.

**What it cannot see.** A table file of the log that is missing altogether leaves no trace of where its writes were.

## What the independent checks tried

The independent check only read this fix, and found no fault.

## What an independent check then tried

An independent check read the second fix, and found no fault. It built no such log on processes.
