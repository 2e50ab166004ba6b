# A zone that was added before its papers skipped serials

Found by the work on [subscribers through a move](../subscribers-through-a-move.md).

**How it showed.** A subscriber that was away took a fresh copy, and missed the new origin's first updates.

**Cause.** Only the papers name the followers, so no first copy was kept.

**Fix.** A zone that is listed ahead of its papers takes every other island for a follower. The papers then drop those that they do not name.

**Test.** `PartingTest.norDoesAZoneThatIsAddedBeforeItsPapers`.

**Cost.** One copy and its history until the papers come.

Updates that are made while the suffix is still closed are not sent one by one. The zone cannot go on from the giver's sequence, so a subscriber's older history may be dropped.

## What an independent check then tried

An independent check read the change. It added zones ahead of their papers at a new site, and they reached headquarters. It did not try that with a subscriber that was away.
