# A backup taken under a fast clock could not be restored

Script: `backup_under_fast_clock_cannot_be_restored`. Found by the record that was judged against every promise.

**How it showed.** A gateway's clock was a year ahead while it took an update and was backed up. With the clock right again, `restore` and `salvage` both refused, and no option helped.

**Cause.** They refuse an epoch before the state's own time, and did so before looking at `--after-epoch`.

**The first fix, which was undone.** That option now counts, and the refusal gives the number for it. A plain command still refuses, because it cannot tell which of the two clocks was wrong.

**Test.** `FoundingIT.aBackupThatWasTakenUnderAFastClockIsRestored`, which fails without the fix.

**A bug that the fix caused.** `second_restore_of_fast_backup_repeats_epoch`: the state's age was unknown and counted as nil, so two restores from one such backup began the same epoch at the same serials. The age is now counted from the state's own epoch, and moves the new epoch on too. The test above restores twice.

**Cost.** Such a restore leaps as if the backup were as old as its epoch, and puts the new epoch that much further ahead.

**Why they were undone.** With the second, a restore before the backup's time leapt further than one after it, so a second restore showed an older serial, with as little as 40 s of skew (`restore_after_fast_time_lowers_serial`).
A refusal is better than that. A sound fix needs a leap and an epoch that rise with the time of the restore, and that meet the usual ones at the backup's time from below.

**The third fix, which stays.** No computed leap can be right. It must be at least 100 million, rise by 100 a second for as long as the backup's time lies ahead, and be no more than 100 million when that time comes, since a later restore cannot tell that the clock was wrong. The epoch has no such trouble: the present time is right, and rises. So the restore goes ahead once the operator gives `--leap`, which already stood for "the backup's age says too little". The refusal says what the number must cover. Should it be too small, [a neighbour's serials](k23-zone-outruns-the-leap.md) make up for that.

**Its test.** `FoundingIT.aBackupThatWasTakenUnderAFastClockIsRestoredWithTheOperatorsLeap`, which restores twice and gets two epochs of the present.

**Its cost.** With `--leap`, a clock that is slow at the restore is refused only if it lies before the backup's epoch.

## What the independent checks tried

The independent check restored an island of three from such a backup with the printed commands, and it took updates. A second restore from the same backup began the same epoch with the same serials, so clients saw a serial go back (`second_restore_of_fast_backup_repeats_epoch`).

The independent check restored an island of three from such a backup with the printed commands, and it took updates. A second restore from the same backup began the same epoch with the same serials, so clients saw a serial go back (`second_restore_of_fast_backup_repeats_epoch`). That script passed after the repair.

The independent check restored twice from a backup that was a year ahead, and the second restore passed the first. With a clock only 40 s fast on an island 100 days old, a second restore made after the backup's time had passed fell 864 million serials and 100 days of epoch below the first (`restore_after_fast_time_lowers_serial`). That was worse than 0.3, which refused the first restore.

After the undoing, the independent check found that `restore` refused such a backup as version 0.3 does, so no serial went back. `salvage` took the same node's folder, in both versions.

The independent check read the change and saw no defect. It ran nothing for it.
