# A restore ignored the moves, hides and followed serials of the folder that it replaced

It has no script. Found by the listing of known bugs (KW18, and KW16 b).

**How it showed.** After `restore --replace` in a blackout, `resume --all` served a zone that had moved. A primary that had gone back too was shown at its older serial.

**Cause.** The folder was read only for serials beyond a ceiling.

**Fix.** `restore` keeps what the folder knew in a file, and the gateway tells its island through the log (`Recollection`). `resume` waits for that. A suffix with a later deed is left out of `--all`, hidden patterns are hidden again, and a followed zone waits for the folder's serial.
Members must begin alike, so the restore cannot apply these itself. Printing them as options for the other machines would not do for thousands of followed zones.

**Tests.** `MovesIT.aMoveAndAHideThatTheReplacedFolderKnewOutlastResumeInABlackout` and `PrimaryBehindTest.aRestoredZoneWaitsForTheSerialInAReplacedFolder`.

**Cost.** A folder that is older than the backup can hide again what was published in between. `resume` lists it.

**What is left.** With the folders lost, the island has the same bytes with the move and without it, and `resume` must need no link (`@KnownBug` "KW18" and "KW16"). A folder of 0.5 [told nothing of these](replace_over_folder_of_05_forgets_what_it_knew.md). A gateway that starts only after `resume` is too late for all but the hides. Replicas are not held to the folder's serials.

## What an independent check then tried

An independent check moved one zone and hid another after the backup, and then restored twice over the folder in a blackout, with a kill and a restart between. The hide came back, and the moved zone was left out of `resume --all`, with `--no-wait` too. A primary that had gone back was refused if the backup followed it, but taken if `primary add` had to be repeated (`shift_hides_primary_that_went_back`).
