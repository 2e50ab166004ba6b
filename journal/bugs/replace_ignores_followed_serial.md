# A replaced folder's serial of a followed zone was ignored

Script: `replace_ignores_followed_serial`. Found by the independent check of the fixes of restores.

**How it showed.** `primary remove` before `resume` showed 100 million after 2027010500.

**Cause.** Only the backup's serial marked a zone as unbounded.

**Fix.** The folder's serial does too, if one command restores every member.

**Test.** `RestorationTest.aFollowedZoneIsNotTakenOverBelowTheFoldersSerial`.

**Cost.** Such a takeover needs `rewind`.

A restore machine by machine was [mended later](restore_by_machine_strands_repeated_primary.md). The script then passed on any miss, and now needs an answer.

## What an independent check then tried

An independent check read the change and ran the script, which passed. It tried no other input.
