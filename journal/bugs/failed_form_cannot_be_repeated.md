# A first `form` that failed could not be repeated

Script: `failed_form_cannot_be_repeated`. Found by the independent check of the disk fixes.

**How it showed.** A first `form` was killed, or met a full disk. The second was refused, as the gateway "was founded before".

**Cause.** `form` had come to note its epoch before the founding, and the guard against an earlier life counted every noted epoch. A first `form` takes a new epoch each time.

**Fix.** The guard leaves out each epoch that the data folder marks as unfinished.

**Test.** `FoundingIT.firstFormingsThatNeverTookEffectAreNoEarlierLife`, with two failures in a row. Without the fix its `form` was refused.

**Cost.** None. The marks are in the data folder, so if that is deleted after the failure, `form` still refuses, and names the file to delete.
