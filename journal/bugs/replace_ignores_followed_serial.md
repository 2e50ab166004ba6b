# A replaced folder's serial of a followed zone was ignored

Script: `replace_ignores_followed_serial`. Found by the independent check of the fixes of restores.

**How it showed.** `primary remove` before `resume` showed 100 million after 2027010500.

**Cause.** Only the backup's serial marked a zone as unbounded.

**Fix.** The folder's serial does too, if one command restores every member.

**Test.** `RestorationTest.aFollowedZoneIsNotTakenOverBelowTheFoldersSerial`.

**Cost.** Such a takeover needs `rewind`.

It is still open for a restore machine by machine (`@KnownBug` "followed-serial-in-one-folder"). All members must begin alike, and no option carries the mark to the others. A fix left to try is to let `--serial` set a followed zone's floor.

## What an independent check then tried

An independent check read the change and ran the script, which passed. It tried no other input.
