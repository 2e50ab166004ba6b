# A lone gateway's deleted copy was not made again

Found by the independent check of the core (`deleted_log_twin_is_not_made_again`, J8), on 4e555b16f. `log-twin/` was deleted under a running gateway. One bad bit in the log then lost acknowledged updates, and no alarm had come.

A second check found the same for the journal (`deleted_ticket_twin_is_not_made_again`).

**Cause.** The twin was looked for only at a start. An open store goes on writing to files that have no name. The same held for `log/` itself, and for both copies of the ticket journal.

**Fix.** Before each new stamp, about once a second while the log grows, `LogTwin.check` lists both folders. A missing twin is made again in place. A missing first copy fails the log, so the folder is opened again and the twin takes its place. The journal looks for its four files before each record, and copies the pair that is left.

**What lost.** Failing the log for a missing twin too would be one rule in place of two, but stops a lone gateway's answers for seconds with no need. The first mend did nothing if both copies were gone, since opening the folder again would end the gateway's last chance to give a backup. The check of that mend ran `rm log*/*.log` (`cleaner_of_log_files_loses_saved_updates`), and lost 15 s of updates with no alarm. Now the twin is made from the open log first. Only if the stamps are gone too is nothing done.

**Cost.** Two listings a second under writes, and up to four `stat` calls for each record of the journal.

**Tests.** `LogTwinTest.aCopyThatIsDeletedUnderARunningNodeIsMadeAgain` and `JournalFilesTest.aCopyThatIsDeletedIsBackWithTheNextRecord`.
