# An abandoned large upload undoes a later update

Script: `abandoned_large_upload_undoes_later_update`. Found by the independent check of the fixes for repeated and abandoned requests.

**How it showed.** curl posted 6,000 lines to a paused gateway, gave up, and sent them to another. One record was then deleted. The first gateway went on and applied 5,000 lines, so the record came back.

**Cause.** The close waits behind the rest of the body, and `Upload.handOver` looks only 256 bytes ahead.

**Fix.** None has been tried yet; the manual now states the limit. Looking further ahead is not enough, since the close may still be in the client's own socket. The next thing to try is one rule for both ports: refuse a change that may have lain unread across a long pause of the process. It must cover connections that were not yet accepted, and must not fire on a machine that is only busy.

**Test.** `checks/known/abandoned_large_upload_undoes_later_update.py`, which is expected to fail.
