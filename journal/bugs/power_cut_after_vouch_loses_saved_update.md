# A power cut soon after `vouch` destroyed a lone gateway

Script: `power_cut_after_vouch_loses_saved_update`. Found by the record that was judged against every promise.

**How it showed.** A folder was moved as the runbook says, and the gateway acknowledged an update. The power failed within half a minute of the copy. The checkpoint was then empty files, and not even `salvage` could use it.

**Cause.** `cp` syncs nothing. `vouch` synced only the stamp and the log, and a start takes what it finds to be durable.

**Fix.** `vouch` syncs every file and folder before it makes the stamp, so before the operator deletes the original.

**Test.** `DiskFaultTest.aFolderThatWasVouchedForSurvivesAPowerCut`, on a simulated copy that is not yet written. Without the fix the node never serves again.

**Cost.** `vouch` waits until the copy is on disk.

## What the independent checks tried

The independent check ran the script again, and moved and vouched for all three folders of an island, also after two members had been replaced. It found no fault in the syncing.
