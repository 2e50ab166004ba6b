# A revoked token kept updating

Script: `revoked_token_keeps_updating`. Found by the check of the operator's tools.

**How it showed.** A client streamed updates in one POST. The operator removed its token, and new calls got 401, but the open call went on changing the zone.

**Cause.** `Call` looked the token up once, and the handler checked every line against that grant.

**Fix.** `Call` looks the token up again after each read of a body and before each write of a streamed reply. The call ends once the token is gone, or has lost a right or a pattern.
So zone uploads, exports and backups are covered with no code of their own, and a download that is cut off does not pass for whole. Lines that were read but not yet handed to
the log are dropped too, and the reply says how many were saved.

**The same mistake elsewhere.** A zone transfer kept its TSIG key's grant to its end, and now checks it before each message. An inbox call could wait for 300 s, and then
answer a host whose network had been removed.

**Tests.** `RevocationTest`: without the fix, both updates were applied with 200, and the download went on. `TransfersTest.aTransferEndsWhenItsKeyIsRevoked` got all
seven messages. `ApiServerTest.aWaitingInboxGivesNothingToAHostThatHasLostItsNetwork` got 200. In the script, 0 of 6 later updates are now in the zone.

**Cost.** A look at the tokens for each buffer of a body. A call also ends if its token loses a right or a pattern that it was not using.
An order or a batch that the log already has is still carried out.

**Considered and dropped.** Checking each line in `UpdateRoutes` would have passed the script, and left every other long call as it was.

**A bug that the fix caused.** `revoked_update_says_nothing_was_saved`: the reply was a 401, whose body the JDK's client drops, so `update` printed "Saved 0" after 10,000 were saved. It is now a 403 (`RevocationTest`). The reply's `line` could also name a line that was saved, and now names the next.

An export over HTTP/1.0 that was cut off still passed for whole; [that has its own file](cut-export-over-http-1-0.md).

**Test of what is open.** `serve.http.KnownBugsTest.aStreamThatIsCutOffDoesNotLookLikeAWholeOne` shows `cut-export-over-http-1-0`, and found the same over HTTP/1.1 with `Connection: close`.

## What the independent checks tried

The independent check revoked a token and a key during exports, a backup, an AXFR, streamed updates and a zone's upload; each ended, and an edit that left the token alone ended none. It found that `interisland update` then printed "Saved 0 transactions" when 10,000 were saved (`revoked_update_says_nothing_was_saved`). It also saw a reply name a saved line as the faulty one, and a cut export over HTTP/1.0 pass for whole.

The independent check of the repair ran the script again, and the command's count was the 10,000 that the zone had.
