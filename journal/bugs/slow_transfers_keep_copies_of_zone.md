# Slow transfers kept copies of their zone

`slow_transfers_keep_copies_of_zone.py`. The independent check of limits found it.

**How it showed.** Fourteen slow secondaries and steady updates took a gateway of 512 MiB to 700 MiB.

**Cause.** Each transfer kept every block that had been replaced since it began, and nothing counted those. Exports did the same.

**Fix.** [`OldVersions`](../charging-calls.md) ends the readers that keep most, but never the oldest.

**Cost.** A slow secondary may have to ask again.

**Test.** `OldVersionsTest`.
