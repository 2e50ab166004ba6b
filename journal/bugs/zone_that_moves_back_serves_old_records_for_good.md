# A zone that moved back served old records for good

Script: `zone_that_moves_back_serves_old_records_for_good`. Found by the record that was judged against every promise.

**How it showed.** A zone moved from Earth to Luna and back. Luna then gave an address from before the first move under a later serial. Its replica never moved again, and new misses stayed pending.

**Cause.** A partial replica has rows in five tables, and a move removed only the zone itself. Sections that awaited their seal stayed staged while later ones were dropped, so the next seal after
the zone's return showed them. A repair row stayed too. It said that a resend was on its way, though that resend had been dropped, so none was asked for again.

**Fix.** `Leftovers` ends all of a zone's rows, when suffixes change hands and whenever a section is dropped. Staged sections are therefore always the latest that the origin sent. Reading the code for the same mistake gave three more:

- A dropped section did not void the late replies that it had overtaken, so one of those could bring an older verdict into a zone that had come back.
- The digest row of a replica was never deleted.
- The rows of held names counted against the island's limit for good once the zone had become its own. They now go then. If the zone has gone elsewhere they stay, so that the new origin is asked for those names, and go once they are idle.

Entering format 4 clears the same rows. It cannot tell a stuck repair from a live one, so it empties each replica that awaits a repair, and asks for it afresh.

**Test.** `BusyMoveTest.aZoneThatComesBackShowsNothingFromBefore`, in format 4 and across the upgrade. Without the fix, held names have verdicts that their origin has since replaced. Three versions of the test found no wrong verdict without the fix.
It needs a name that the origin has not been told to forget, and a seal that leaves before the request for a resend arrives. The late replies have no test of their own.

The simulation now checks `NO_ROW_OUTLIVES_ITS_ZONE`. With the fix switched off and every seed made to draw a move, 32 of seeds 0 to 39 broke it, most at a digest row. With digests and held names left out, 2 did, at a repair row.
With that check off too, 1 of seeds 0 to 119 left a ticket pending for good, and none showed a wrong record: the rows are far easier to find than their harm.
Only 1 of 200 further seeds left staged sections, since the change to 450 names had nearly always crossed before the suffix did. With 1,200 names, and a change made together with the order, 10 of 160 left staged sections and 8 more a repair row.

**Cost.** A replica that is under repair at the upgrade misses until its origin has sent it again. Adding a zone that was held here name by name deletes one row for each such name, in that one command.

## What the independent checks tried

The independent check moved a zone to and fro twelve times, with large updates, thin links, cuts and brief subscriptions. For six of the moves the asking island had gateways of both versions, and it entered format 4 afterwards. All 2,959 answers matched their serials, every name ended current, and no alarm remained.
