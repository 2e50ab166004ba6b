# A returning site hid a zone that had been published again

Script: `returning_site_hides_published_zone`. Found by the independent check of a fleet's operation.

**How it showed.** A ship heard a `hide`, and sailed before the `publish`. When it came back to a restored headquarters, the whole fleet began to deny the zone.

**Cause.** Only hides were reported, so no island could outdate a report.

**Fix.** The [sealed patterns](hide-that-no-neighbour-saw.md) carry their heartbeat. One that comes back counts like a backup of that time, so earlier reports and notes are ignored.

**Test.** `LostHidesTest.aNeighbourThatMissedThePublishDoesNotHideItAgain`.

**Cost.** A few bytes in each note.

**What is left.** If the ship is heard first, the zone stays hidden until `publish` (`@KnownBug` "outdated-hide-heard-first"). A later note could publish it, but the operator may by then have seen it hidden, and so not have repeated a still later `hide`.

## What an independent check then tried

An independent check ran the script, and the zone stayed published after the ship returned. By reading, a note outdates only reports of its own epoch. So a `publish` in a later life does not outdate the ship's report if the first backup is restored again.
