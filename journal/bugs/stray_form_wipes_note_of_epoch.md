# A stray `form` wiped the note of the epoch

Script: `stray_form_wipes_note_of_epoch`. Found by the independent check of the fixes to storage.

**How it showed.** After a lost disk, a plain `form` was given, and then the right `--epoch`. That was accepted, and the member outvoted a saved update.

**Cause.** [The note](formed_again_member_outvotes_saved_update.md) kept only the last epoch.

**Fix.** It keeps them all. An unused folder excuses only the last.

**Test.** `FoundingIT.aStrayFormingDoesNotWipeTheNoteOfTheEpoch`, which fails without the fix.

**Cost.** None.

## What the independent checks tried

The independent check read the repair and ran its script again, which passed. It tried no further variant.
