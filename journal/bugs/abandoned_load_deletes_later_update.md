# A stale load deleted an update that another load had kept

Script: `abandoned_load_deletes_later_update`. Found by the independent check that judged a record against every promise.

**How it showed.** A load hung at a frozen gateway and was interrupted. An update came, and the operator loaded a fresh export elsewhere. The gateway resumed, carried out the first load, and deleted the update. Two operators with two exports needed no fault at all.

**Cause.** The guard compared a file only with the history since the last load. It took every file to descend from the last one.

**Fix.** `FiledVersions` keeps the sequences of a zone's last 100 loads. `FileGuard` compares all the history that is kept, back to the oldest of them, and skips only the steps that were loads. A load that changed nothing is noted as such, or it would hide the update before it.

**Test.** `KeptUpdatesIT.anUpdateThatOneLoadKeptIsStillGuardedFromTheNext`; without the fix its last load went through.

**Cost.** Removing a record that came by an update now needs `--force` for as long as the history has that update, and a load reads more history.

**Ways not taken.** Asking whether the client is still there misses the two operators. A version written into each export fails for files that are kept and edited for years.

**A slip.** The first version passed its test and failed the script: a zone that came with `form` has no row, and its first load still forgave all before it. After a restore or an upgrade the first load does that on purpose, since earlier loads cannot be told from updates.

## What the independent checks tried

The independent check ran the script with a frozen gateway, and the update stayed. By reading, an update that has left the history is not guarded from an old file with a raised serial, if a later load is still in the history; that was not tried.
