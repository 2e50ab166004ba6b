# A restarted gateway applies a staged transaction again in one step

**Open.** K72.

**How it shows.** With 6 MB of pieces staged and the draft lost, as at a restart, the next part's log entry applies them all. No ticket is issued during an entry.

**Cause.** The draft is only in memory, and `StoredLedger.resume` builds it again at once.

**Ways not taken.** Building the draft when the state is loaded would pass the test, and only move the same pause. Having the upload start over would make an entry's result depend on which node had restarted. A fix needs the node to hold an entry back while it builds the draft in steps, which `Applier` cannot do. That was not tried.

Holding back every entry until all drafts are built is no better. It would delay the entry by which a node joins, so it would refuse lookups for a feed's draft whose next piece may be hours away. `Applier` would have to learn from each command whether it needs a draft. In format 2, whether a draft is in memory also changes what counts against a command, so it must not be built early there.

**Test.** `origin.update.KnownBugsTest.aRestartedNodeDoesNotApplyAllStagedPiecesInOneLogEntry` counts the bytes that the entry reads, and does not time a ticket.
