# A restore over a folder of 0.5 forgot what it knew

Script: `replace_over_folder_of_05_forgets_what_it_knew`. It has no id. Found by the independent check of the operator's tools.

**How it showed.** `restore --replace` ran over a sound folder that had not switched. A zone that was hidden after the backup was published, and a followed zone showed serial 5 after 50. Nothing warned of it.

**Cause.** The last 0.5 replays such a folder, and its result has no [recollection](restore-ignores-replaced-folder.md). `restore` passed over that in silence.

**Fix.** `Restoration.recollect` opens the checkpoint that 0.5 made, as a restore opens a backup of 0.5, and reads the hides, moves and followed serials from it. If that fails, `restore` says so, and the folder's own serials still count.

**Test.** `UpgradeFrom05IT.aRestoreKeepsTheHidesOfAFolderThatHasNotSwitched`.

**Cost.** The folder's state is loaded once more.

**What is left.** A folder of 0.4 is not read, which `restore` now says.

## What an independent check tried

An independent check moved one suffix and hid two patterns on 0.5, and then restored twice over that folder in a blackout. The hides came back, and the moved suffix was left out of `resume --all`. It found no fault.
