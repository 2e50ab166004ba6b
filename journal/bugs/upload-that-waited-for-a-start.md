# A starting gateway applied the start of an abandoned upload

It has no script and no id. We found it by reading, as the rest of [the same fault after a pause](abandoned_large_upload_undoes_later_update.md).

**How it showed.** In a test, an upload of 12,000 lines lay in the port's backlog, and its client left. The server started and applied the first batches.

**Cause.** A gateway opens its HTTP port long before it serves it. Only a pause made a call read ahead for the client's close.

**Fix.** `BoundedConnector` takes the waiting connections itself as it starts, and an upload on one of them reads ahead too.

We first meant to count the start as a pause. Every slow stream of the first ten seconds would then have waited for 12 MiB, and signed updates would have been judged by their age.

**Test.** `AbandonedCallTest.soAreThoseThatWaitedForTheServerToStart`, seen to fail without the fix.

**Cost.** A slow stream on such a connection has its first batch applied only after 12 MiB, or at its end.

## What an independent check then tried

An independent check sent 12,000 lines to a restarting gateway as soon as its port opened. None was applied when the client closed, and all were when it stayed.
