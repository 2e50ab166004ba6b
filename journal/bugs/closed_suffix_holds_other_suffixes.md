# A suffix that a report closed holds back the others

Script: `checks/known/closed_suffix_holds_other_suffixes.py`. Found by the independent check of [the fix that caused it](closed_suffix_sends_list_without_its_zones.md). It has no id in `KNOWN-BUGS.md`.

**How it showed.** A neighbour reports more hidden zones than the limit of 1,000 patterns, so their suffix is closed. The island's other suffixes then reach no neighbour until it is opened, and the alarm did not say so.

**Cause.** `closeAndHoldList` holds the island's whole list. The fix stays, since before it an adoption removed published zones.

**Fix.** The alarm names the wait, and `publish --suffix` ends it. The wait itself stays: an epoch is adopted for a whole island, and a first list without those zones would delete their copies.

**Test.** `LostHidesTest.theSuffixIsClosedIfNoMorePatternsFit`.

## What an independent check then tried

An independent check ran the script. No new epoch was offered, and the alarm named that wait.
