# An abandoned nsupdate undoes a later update

Script: `abandoned_nsupdate_undoes_later_update`. Found by the independent check of the fixes for repeated and abandoned requests.

**How it showed.** `nsupdate -v` timed out at a paused gateway, added its record at another, and deleted it. The first gateway went on after 135 s, and the record came back.

**Cause.** The 2 minutes begin when the request is read, and the DNS port does not look for a close. The second run signs other bytes, so no receipt matches.

**Fix.** None has been tried yet; the manual now states the limit. A look for the close would not cover UDP. See [the same fault over HTTP](abandoned_large_upload_undoes_later_update.md) for a rule that would.

**Test.** `checks/known/abandoned_nsupdate_undoes_later_update.py`, which is expected to fail.
