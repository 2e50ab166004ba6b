# A bad bit in the store's manifest ruined a backup

Script: `damaged_manifest_spoils_backup`. Found by the check of other checks' suspicions.

**How it showed.** A bit went bad in the running store's `MANIFEST`. The next backup passed its check, and then neither the folder nor the backup could be opened.

**Cause.** RocksDB only appends to that file while it runs, and a checkpoint copied it unread.

**Fix, test and cost.** Those of [the flipped bit](flipped_bit_loses_tickets_in_silence.md): the copy is opened before it counts. A manifest that lost its end would open as an earlier state, so the copy must also list the same tables as its source.

## What the independent checks tried

The independent check flipped, zeroed and deleted the store's manifest and `CURRENT` in a lone gateway's newest checkpoint. A start or a salvage gave every update each time.
