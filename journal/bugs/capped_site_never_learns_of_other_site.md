# A capped site never learnt of another site

Script: `capped_site_never_learns_of_other_site`. Found by an independent check.

**How it showed.** A miss for an unknown site waited up to a day.

**Cause.** Wishes and briefings are notices, which a cap holds back as news.

**Fix.** The directory tells the link to hurry the notices up to a wish, its acknowledgement or its briefing. Nothing changes on the link or in the store.

**Tests.** `JoinsTest.aCapHoldsBackNoWishNorItsBriefing`, `RealLinkTest.onlyHurriedNoticesUseTheShareThatACapKeepsForMisses`.

**Cost, and what was rejected.** News that waits ahead of them uses the last quarter too. Admitting all notices would have let news eat it. A relay's cap still holds them.

## What an independent check then tried

An independent check read the change and ran its script on real processes, where it passed. It tried no other input.
