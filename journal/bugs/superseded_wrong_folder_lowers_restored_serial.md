# A wrongly formed folder can lower a restored serial

Script: `superseded_wrong_folder_lowers_restored_serial`, in `checks/known`. It has no id. Found by the independent check of the second mends for restores. It is open.

**How it shows.** `restore --replace` shows an older serial if the folder was formed again by mistake, and has had more runs of `backup --supersede` than the sound island. Version 0.5.0 did not read the folder.

**Cause.** `isBeyondCeiling` compares the rounds of different lives.

**Left to try.** Compare them only within one life, or refuse and ask for `--serial`.
