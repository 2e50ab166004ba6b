# A full copy replaced a forked partial replica unseen

Script: `copy_replaces_forked_partial_unseen`. Found by the independent record of mixed versions and hubs.

**How it showed.** An origin went back in a blackout, and an island behind a hub subscribed to the zone. The hub took a copy of the other side of the fork, and showed two contents for one serial with no alarm.

**Cause.** The copy outran the origin's answer to the comparison, and that answer was ignored for a zone that had become whole.

**Fix.** From format 4, a copy is put off while the origin is known to have gone back and has yet to answer the comparison. The session starts again after its usual pause. This leaves one case, which was not run: a copy that comes through a hub before the island has had any sign from the origin that it went back. Closing it needs the partial replica's head in the request for a copy, which there was no time for.

**Test.** `WholeForOthersTest.aCopyDoesNotReplaceNamesThatAwaitAComparison`.

**Cost.** The copy is sent again, and `feed-rejected` may show until then. The origin's other zones wait for the new session too.
