# The first name merged into a root zone was refused

Found by the work on [deeds](../deeds.md). It is KW28.

**Cause.** The list's bit for its suffix waited for the next heartbeat.

**Fix.** The change makes a heartbeat. The name is still refused while that list is on its way, as for a new zone.

**Test.** `CutsTest.theFirstNameThatIsMergedIntoTheRootIsListedAtOnce`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
