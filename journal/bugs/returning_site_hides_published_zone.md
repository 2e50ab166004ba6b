# A returning site hid a zone that had been published again

Script: `returning_site_hides_published_zone`. Found by the independent check of a fleet's operation.

**How it showed.** A ship heard a `hide`, and sailed before the `publish`. When it came back to a restored headquarters, the whole fleet began to deny the zone.

**Cause.** Only hides were reported, so no island could outdate a report.

**Fix.** The [sealed patterns](hide-that-no-neighbour-saw.md) carry their heartbeat. One that comes back counts like a backup of that time, so earlier reports and notes are ignored.

**Test.** `LostHidesTest.aNeighbourThatMissedThePublishDoesNotHideItAgain`.

**Cost.** A few bytes in each note.

**What is left.** If the ship is heard first, the zone stays hidden until `publish` (`@KnownBug` "outdated-hide-heard-first"). A later note could publish it, but the operator may by then have seen it hidden, and so not have repeated a still later `hide`.

Letting a later note publish only until `resume` was weighed too. That is just when the runbook has the operator read the list and repeat the orders that it lacks, so the same leak remains.
With that order lost, the island gets the same notes as in the test, and cannot tell the two apart. A zone that is wrongly hidden takes one `publish`, and one that was sent cannot be taken back. So it was not built.

## What an independent check then tried

An independent check ran the script, and the zone stayed published after the ship returned. By reading, a note outdates only reports of its own epoch. So a `publish` in a later life does not outdate the ship's report if the first backup is restored again.
