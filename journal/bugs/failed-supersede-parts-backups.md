# A failed `--supersede` gave later backups other ceilings

It has no script. Found by the listing of known bugs (KW16 a).

**How it showed.** A restore from a backup after the failure began at 1,000 million. A second, from the backup before it, began at 100 million. Both backups were sound.

**Cause.** The new ceilings stayed, though they never came to count.

**Fix.** The command takes them back if a member does not answer or the backup fails (`CeilingCommand.Abandon`). Having each plain backup do so would make a routine one break a `--supersede` that is under way, whose file would then have the wrong ceilings.

**Tests.** `CeilingsTest.backupsOnEitherSideOfAFailedSupersedePassEachOther` and `VoidBackupsIT.aSupersedeWhoseBackupFailsTakesItsCeilingsBack`.

**Cost.** One more call. A command that is killed takes nothing back (`@KnownBug` "killed-supersede"). After an hour `serial-ceiling` asks for it again.

## What an independent check then tried

An independent check made a `backup --supersede` that asked for serial 1,000 million fail on a full disk. A restore from the next plain backup began near 100 million, so the new ceilings had been taken back.
