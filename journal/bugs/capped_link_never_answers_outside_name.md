# A capped link never answered an outside name

Script: `capped_link_never_answers_outside_name`. Found by an independent check.

**How it showed.** The host got SERVFAIL while a quarter of the cap was unused.

**Cause.** A resolver's verdict comes after its request, so it waited as a change.

**Fix.** A mark on a name whose answer is owed counts as awaited.

**Tests.** `CappedLinkTest.anOutsideNameIsAnsweredFromTheShareThatIsKeptForMisses`.

**Cost, and what was rejected.** Changes that wait ahead of the answer leave with it.

## What an independent check then tried

An independent check read the change and ran its script on real processes, where it passed. It tried no other input.
