# A transaction was saved seconds after its token was revoked

Script: `revoked_token_finishes_queued_transaction`. It has no id. Found by the independent check of the clients.

**How it showed.** A large transaction waited for others to end. Its token was deleted, and new calls got 401. It was saved 3 to 5 s later, with 200. That breaks G20.

**Cause.** The grant was last checked when the transaction was handed to `Updater`.

**Fix.** Each request carries a check of its grant, which runs just before each of its commands is proposed. The same mistake was in small updates that wait behind a large one, by HTTP or RFC 2136, and in `zone load`. They get the same check.

**Test.** Two cases of `UpdaterTest`, whose names end in `HasLostTheRight`, failed without it. The script passes.

**Cost.** One more look at the token or key for each request. A large transaction that ends half way keeps its place until the leader drops it, which takes about 2 s if another waits.

## `zone add`

The independent check found that the fix had missed `zone add` (`revoked_token_finishes_zone_add`): a zone of 2 million names was added 8 s after its token was revoked.
The grant is now checked again before the command that installs the zone. That script passes. No test in CI shows this case, since nothing holds an add at that point for long enough to revoke a token without a race.

## What an independent check tried

An independent check revoked a token under five queued large transactions, and under one of 1.5 million edits. Those not yet saved ended with 403, and the zone took a small update within 0.3 s. It found that `zone add` has the same fault: a zone was added 8 s after its token was revoked. It only read the paths of RFC 2136 and `zone load`.

An independent check revoked and narrowed a token during the add of 700,000 names. Both calls got 403, the revoked one left no zone after a restart, and later adds of both zones worked. An unrelated edit of the secrets did not end an add.
