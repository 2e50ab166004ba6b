# A paused gateway applied an abandoned RFC 2136 update

Script: `abandoned_nsupdate_undoes_later_update`. It has no id. Found by the independent check of the fixes for retries.

**How it showed.** An update lay 135 s in a paused gateway's socket. It was then applied, and undid a later deletion.

**Cause.** [Its deadline](paused_gateway_applies_resent_update_again.md) began only when it was read.

**Fix.** For 10 s after [a pause](abandoned_large_upload_undoes_later_update.md), an update is applied only if it was signed within a second of the gateway's clock. Any other goes to the log as overdue, so that a repeat still gets its first reply.
Looking for a close was rejected. UDP has none, and a TCP client may close its own side and still await replies.

**Test.** `ResentUpdateTest.afterAPauseOnlyAFreshlySignedUpdateIsApplied`.

**Cost.** In those 10 s, a client that is still waiting, or whose clock is over a second off, gets SERVFAIL and must send the update again.

## What an independent check then tried

An independent check ran the script, and the deleted record stayed deleted. A client whose clock was 5 s slow could update just after a start and a restart.
