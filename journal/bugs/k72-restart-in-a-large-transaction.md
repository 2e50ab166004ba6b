# A restarted gateway applies a staged transaction again in one step

**Open.** K72.

**How it shows.** With 6 MB of pieces staged and the draft lost, as at a restart, the next part's log entry applies them all. No ticket is issued during an entry.

**Cause.** The draft is only in memory, and `StoredLedger.resume` builds it again at once.

**Test.** `origin.update.KnownBugsTest.aRestartedNodeDoesNotApplyAllStagedPiecesInOneLogEntry` counts the bytes that the entry reads, and does not time a ticket.
