# A name in a disputed zone was refused, with no alarm

Found by the independent check of the fixes to restores and loads. It is KW22.

**Cause.** [The fix of K103](k103-move-raises-foreign-zone.md) excuses a reply about a name that is still the sender's, since a reply that crosses a move looks the same.

**Fix.** The origin's list shows the dispute, so the claim is awaited. The alarm is raised if the suffix above has never moved.

**Test.** `ForeignZoneTest.soDoesANameThatTheDisputedZoneAnswers`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
