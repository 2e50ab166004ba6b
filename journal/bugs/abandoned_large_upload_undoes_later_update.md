# A paused gateway applied the start of an abandoned upload

Script: `abandoned_large_upload_undoes_later_update`. It has no id. Found by the independent check of the fixes for retries.

**How it showed.** 6,000 lines lay at a paused gateway. Their client gave up, sent them elsewhere, and deleted one record. The gateway went on, applied the first 5,000, and the record was back.

**Cause.** [The look for a close](paused_gateway_carries_out_abandoned_order.md) sees only one that is next in the socket. This one waited behind the rest of the body.

**Fix.** `Pauses` notices a gap of 1.5 s in a loop's ticks. A call that was under way then, or begins within 10 s, reads 12 MiB further before its next batch. That is more than both sockets hold, so it meets either the close or bytes that a living client wrote after the pause.

| rule that was weighed | why not |
|---|---|
| refuse every large upload that spans a pause | One long collection of garbage would break off a sound upload. |
| always read ahead | A slow stream's lines would wait for megabytes more. |
| send an interim reply, to draw a reset | Linux gives the queued bytes before the reset, and some clients take that reply for the last. |

**Tests.** `AbandonedCallTest.severalBatchesThatWaitedOutAPauseAreAppliedOnlyIfTheirClientStillWaits`, and `PausesTest`.

**Cost.** Up to 12 MiB of the calls' budget for each upload, after a pause. A call that finds no room is refused.

**What is left.** A change is still late if the close is lost, or the pause falls between the look and the log. No rule can end that, since a client may give up a moment before its change is saved. [An upload that waited at a starting gateway](upload-that-waited-for-a-start.md) was mended later.

## What an independent check then tried

An independent check ran the script, which passed. Four living uploads of 25,000 lines and over 12 MiB each waited out a pause of 3 s, and all were applied in full.
