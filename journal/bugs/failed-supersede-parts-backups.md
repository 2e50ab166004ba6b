# A failed `--supersede` gave later backups other ceilings

It has no script. Found by the listing of known bugs (KW16 a).

**How it showed.** A restore from a backup after the failure began at 1,000 million. A second, from the backup before it, began at 100 million. Both backups were sound.

**Cause.** The new ceilings stayed, though they never came to count.

**Fix.** The command takes them back if a member does not answer or the backup fails (`CeilingCommand.Abandon`). Having each plain backup do so would make a routine one break a `--supersede` that is under way, whose file would then have the wrong ceilings.

**Tests.** `CeilingsTest.backupsOnEitherSideOfAFailedSupersedePassEachOther` and `VoidBackupsIT.aSupersedeWhoseBackupFailsTakesItsCeilingsBack`.

**Cost.** One more call. A command that is killed takes nothing back, so [the next backup does](#a-command-that-was-killed).

## What an independent check then tried

An independent check made a `backup --supersede` that asked for serial 1,000 million fail on a full disk. A restore from the next plain backup began near 100 million, so the new ceilings had been taken back.

## A command that was killed

This was the expected failure `killed-supersede`.

**Fix.** A plain backup first takes back any ceilings that still await their backup (`CeilingRoutes.beforeBackup`). The superseding one names itself in its call. If its ceilings were taken back meanwhile, it fails and saves no file, which meets the objection above.

| option | why not |
|---|---|
| Refuse a plain backup meanwhile | After a kill, no routine backup would be taken until an operator acts. |
| Restore a plain backup by the earlier ceilings | If the `--supersede` did finish, the newest file would be void. |
| Take back only a reset that is some minutes old | A backup within those minutes would have the fault. |

**Tests.** `CeilingsIT.backupsOnEitherSideOfAKilledSupersedeHaveTheSameCeilings` began at 1,000 million without the fix. `VoidBackupsIT.norIsASupersedingOneWhoseCeilingsWereTakenBack`. `CeilingsTest.soTheyDoIfItsCommandWasKilled` has lost its mark, and its helper takes the route's new step.

**Cost.** A routine backup that begins during a `--supersede` makes that one fail. No stored state or log command changed.

**What is left.** The command's own file has ceilings that never count, if it is stopped in the moment between saving that and its last call. So has a plain backup whose checkpoint comes just after a `--supersede` began, if that one then fails.
