# A failed `--supersede` gave later backups other ceilings

It has no script. Found by the listing of known bugs (KW16 a).

**How it showed.** A restore from a backup after the failure began at 1,000 million. A second, from the backup before it, began at 100 million. Both backups were sound.

**Cause.** The new ceilings stayed, though they never came to count.

**Fix.** The command takes them back if a member does not answer or the backup fails (`CeilingCommand.Abandon`). Having each plain backup do so would make a routine one break a `--supersede` that is under way, whose file would then have the wrong ceilings.

**Tests.** `CeilingsTest.backupsOnEitherSideOfAFailedSupersedePassEachOther` and `VoidBackupsIT.aSupersedeWhoseBackupFailsTakesItsCeilingsBack`.

**Cost.** One more call. A command that is killed takes nothing back (`@KnownBug` "killed-supersede"). After an hour `serial-ceiling` asks for it again.

## What an independent check then tried

An independent check made a `backup --supersede` that asked for serial 1,000 million fail on a full disk. A restore from the next plain backup began near 100 million, so the new ceilings had been taken back.

## A mend for the killed command, which was undone

In fe2ea50e, a plain backup first took back any ceilings that still awaited their backup. The superseding one marked its call, and failed if its ceilings had gone meanwhile.

| other ways | why not |
|---|---|
| Refuse a plain backup meanwhile | After a kill, no routine backup would be taken until an operator acts. |
| Restore a plain backup by the earlier ceilings | If the `--supersede` did finish, the newest file would be void. |
| Take back only a reset that is some minutes old | A backup within those minutes would have the fault. |

The independent check found two faults in it.

- `supersede_fails_across_versions`: 0.5 refuses the mark, so the command always failed there. A header mended that, and `UpgradeFrom05IT` keeps the case.
- `failed_supersede_replaces_good_backup`: a routine backup just before the last call made the command fail after it had replaced a good backup with a void one. Two restores then showed 1,000,000,058 and 100,000,173. That came unaided in one of eight overlapping pairs.

The second is the objection above, and needs no fault at all, so it is worse than the old bug. Making the last call before the file is replaced would only move the gap: a kill there would leave every backup void. `killed-supersede` stays open.

## What an independent check tried later

An independent check killed a `backup --supersede` and then the leader. The next plain backup took the ceilings back, and restores on either side gave rising serials. The fix caused two bugs. The command always failed at a gateway of 0.5.0. A plain backup just before its last call made it fail after it had replaced the earlier file with a void one, which happened in one of eight overlapping pairs.

## The mend that stayed

[A call before the rename](../killed-supersede.md) closed that gap.
