# One bad bit in `journaled` stopped a lone gateway, or its backups

Found by the independent check of the core, on 4e555b16f: `bad_bit_in_journal_mark_stops_lone_gateway` and `unreadable_journal_mark_stops_backups`.

**Cause.** The file had eight bare bytes, which were believed against both sound copies of the journal. It was also read outside the code that passes over an unreadable file, so a bad sector kept the journal shut for good. `DamagedFolderTest` knew of the first, and excused that one file.

**Fix.** `JournalMark` adds the number's complement, as the log's `SYNCED` has. A mark that fails its check or cannot be read says nothing, like an empty one. An unreadable one is replaced by a rename, so the folder is never without it.

**What lost.** A twin of the mark would cost a third sync for each batch of tickets. It would only matter if the mark went bad while both journals were older copies.

**Cost.** Format 8. A mark of eight bytes is still read.

**Tests.** `JournalFilesTest.noBadBitInTheMarkCostsARecord` and `aMarkThatCannotBeReadIsReplaced`. `DamagedFolderTest.damageToEachFileInTurnCostsNothing` now excuses no file.
