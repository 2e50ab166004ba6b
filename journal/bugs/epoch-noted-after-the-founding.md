# A founding noted its epoch only after it had taken effect

Found by reading the code.

**How it showed.** It was not seen in a run. A `restore` or `form` that is killed just after its last rename leaves a folder that a node can run on, and no note of the epoch. After a lost disk, [the same epoch](formed_again_member_outvotes_saved_update.md) would have been accepted again.

**Cause.** The note came last, so that an interrupted founding could be repeated.

**Fix.** The note comes first. A mark in the data folder says that the founding has yet to take effect, and goes with the step that makes it count. The same epoch is accepted again while that mark is there.

**Test.** `FoundingIT.aRestoreNotesItsEpochBeforeItTakesEffectAndCanBeRepeatedUntilThen`.

**Cost.** None.

## What the independent checks tried

The independent check killed a first `form`, and gave another too small a disk. It found that the earlier note made both refuse to be repeated, which they had allowed before.
