# Private names crossed the link after a wildcard was deleted

Script: `private_names_cross_link_after_wildcard_is_deleted`. It has no id. Found by the independent check of the mends for moves. [A mend](arpa_zones_private_names_are_denied.md) caused it.

**How it showed.** Absent private names below its parent still got tickets.

**Cause.** `Publisher.deeds` kept a listed name for as long as any name lay below it. So it also kept an ordinary name that was deleted above another.

**Fix.** Such a deletion has the zone searched again, and what a search finds replaces what was listed.

**Test.** `CutsTest.aDeletedPrivateNameNoLongerStandsForThoseBelowIt`, seen to fail without the fix.

**Cost.** That deletion reads the whole zone twice. Deleting a name with none below it costs no more than before.

**What is left.** A parent that was listed for over 64 names stays until they have all gone, or the zone is searched. Counting them would read the whole zone at every deletion.
