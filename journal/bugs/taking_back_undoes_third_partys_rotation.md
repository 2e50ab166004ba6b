# Taking a party back undid a third party's rotation

Script: `taking_back_undoes_third_partys_rotation`. Found by the independent check of the operator's tools.

**How it showed.** While Mars was down, Phobos began a rotation that only Luna heard of. Earth's export, given at Luna to take Mars back, put Phobos's old key back under the new version. Luna went on confirming that version, so Phobos switched and was cut off.

**Cause.** `Directory.introductions` took every party's keys from the file, whatever their version. In the same way an export revived a party that had been removed since. At an authority, a file of several parties stated each one's keys anew, which outbid a rotation on its way.

**Fix.** Only a file of one party takes it back to older keys, as step 2 must. A whole export's older entries are passed over. Any other file of several parties with older keys is refused, since its age or intent is unknown. An authority does not state such a file's unchanged keys again.

**Not taken.** Comparing versions for every file would break step 2, whose entry is older by its nature. Keys are still confirmed by version alone.

**Tests.** In `OrdersTest`: `anExportUndoesNoLaterRotation`, `anExportUndoesNoLaterRemoval`, `olderKeysAreTakenOnlyFromAFileOfThatPartyAlone` and `anAuthorityOutbidsNoRotationOfAPartyWhoseKeysItLeaves`. All failed without the fix.

**Cost.** When the only authority is taken back, its key gets no new version. A party that knows a later version than the exporting neighbour then needs the single entry.

## What an independent check then tried

An independent check ran the script, which passes. It also took back a sole authority that was restored from before its own rotation, through one neighbour to a third island, and names were fetched both ways. A restored island's whole export was refused at the authority, with advice to give the single entry. By reading, `party add` prints "Entered" for a party that it passed over too.
