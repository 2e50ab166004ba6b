# A `backup --supersede` that failed made earlier backups void

Script: `failed_supersede_voids_backups`. Found by the independent check of backup, restore and the switch.

**How it showed.** The reply to the last call was lost. The command failed, though the new ceilings were in force.

**Cause.** A lost reply was reported like a refusal.

**Fix.** The call is made up to three times. If none is confirmed, the command says that earlier backups may be void.

**Test.** `VoidBackupsIT`.

**Cost.** None.

## What an independent check then tried

An independent check ran the script, and the operator was told that earlier backups are or may be void. The new command also superseded at three gateways, and at one of 0.5.0.
