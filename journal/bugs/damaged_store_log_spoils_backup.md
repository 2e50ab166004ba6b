# One byte ruined a folder and its only backup

Script: `damaged_store_log_spoils_backup`. Found by the review of the code.

**How it showed.** A byte went bad in a lone gateway's write-ahead file. The next backup passed its check and replaced the last. The gateway did not come back from a restart, and `restore` refused the backup.

**Cause.** The backup's check compares each file with the checkpoint's manifest, whose checksum had been made from the bad bytes.

**Fix, test and cost.** Those of [the flipped bit](flipped_bit_loses_tickets_in_silence.md): the copy is opened before it counts. The second backup now fails and leaves the first alone. It says to try again in a minute; a checkpoint that failed used to be reported as a full disk, whatever the reason.

## What the independent checks tried

The independent check restored a backup of 0.3 on three gateways, now that saved stores are opened with no forgiveness, and it opened. It also flipped a bit in a lone gateway's newest write-ahead file of a checkpoint under load, and the gateway went back to its spare and lost nothing.
