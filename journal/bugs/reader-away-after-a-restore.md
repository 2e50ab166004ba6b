# A reader with no epoch missed answers 30 days after a restore (M16)

Found by reading the limits, which called it impossible.

**Cause.** Such a reader is known by the pages that the inbox has given out since the restore. Those were noted for 30 days, to spare a write.

**Fix.** They are noted until the first answer after the restore is dropped for room.

**Cost.** After a restore, each page with news costs a reader without `epoch` a write, and two small rows, for as long as that answer is kept.

**Test.** `InboxHistoryTest.aReaderWithNoEpochIsSentBackLongAfterARestore`.
