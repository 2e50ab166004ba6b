# Damage to a ticket journal at the end of a lap went unseen

K2. Found by reading the manual.

**How it showed.** We reproduced it in a test. With the newer file full and a needed record in the older one damaged, a start found nothing wrong and dropped that record's tickets.

**Cause.** The writer began to overwrite the older file as soon as it knew, in memory, that the file was needed no more. A torn first write there looked just like damage, so the reader had to forgive both.

**Fix.** A lap ends only once a durable record says that the other file is not needed. The reader now forgives nothing that the newest record needs. The format is unchanged.

**Tests.** `JournalFilesTest.theOlderFileIsMissedEvenWhenTheLapIsFull` fails without the fix. The existing `noTornWriteLooksLikeDamageWhicheverSectorsItReached` holds the writer to the new rule.

**Cost.** A lap may be one record longer. If the power cut an earlier version's very first write of a lap, and the next start is already this version's, it reports damage that is none.

## What the independent checks tried

The independent check read the writer's and the reader's new rule, and found no fault. It did not damage a real journal at the end of a lap.
