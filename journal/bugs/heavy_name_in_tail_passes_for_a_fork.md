# A change too large for a subscriber passed for another history

Found by reading, and shown on real processes by `heavy_name_in_tail_passes_for_a_fork.py`.

**How it showed.** A moved zone's tail gave one name 7 MB of records, and the subscriber had 256 MiB. It skipped to a full copy in silence, or with `--once` raised a false `forked-history`.

**Cause.** `TailReceiver.apply` took every refusal for a sign of another history.

**Fix.** A refusal for size stops the replica where it is, under `zone-stopped`. It asks again when its island has more room, or at `refill --retry`. `refill` skips.

**Cost.** The zone's names miss at that island meanwhile, since the replica is of an island that no longer holds the zone.

**Test.** `HeavyTailTest`.
