# A comparison deleted a copy that was kept for good

It has no script or id. It was a lead of the independent check of a fleet's operation.

**How it showed.** A partial replica that was among the discards went once the origin had confirmed the same names. The test keeps the copy by the call that `adopt` uses; no series of orders was found that does it.

**Cause.** A copy was named by its contents alone, so `FetchedHeads` took an older copy for its own.

**Fix.** A copy that awaits a comparison is also named by the version in question.

**Test.** `WholeForOthersTest.butNotACopyOfThemThatWasKeptForGood`, which fails without the fix.

**Cost.** The same names can be kept twice.

## What an independent check then tried

An independent check only read this fix, since no known series of orders shows the fault. The IDs of copies that `adopt` keeps are unchanged, and the new ones depend only on replicated state.
