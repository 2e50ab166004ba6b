# A flipped bit in an old log entry stopped a lone gateway

An independent check of 0.5.0 found it. Script: `old_log_entry_stops_lone_gateway`.

**How it showed.** It raised `untrusted-folder` for good, though its checkpoint covered the entry.

**Cause.** RocksDB reads a write-ahead file only up to its first fault, and any loss of synced writes counted as damage.

**Fix.** `RocksBridge` redoes the later batches on a copy. `LoneLog` takes that copy only for a lone voter, if every write up to the sync mark is accounted for, and if each lost stretch is followed by an entry no later than the first after the checkpoint. A bad record now costs only itself, unless its length is what is damaged. Otherwise a small log, which lies in one block, could never be mended.

**Test.** `LoneLogTest`. Its three cases that mend fail without the fix.

**Cost.** None for a sound folder. If the lost write was the last stamp, the gateway needs `vouch`. With no entry after the damage nothing is proved, and it needs `salvage`.

**A way not taken.** The reader of `salvage` brings back deleted rows, such as an order to skip that was cancelled.

**A failed attempt.** `salvage` first shared the reading by records. It then ended earlier in one case of `SalvageTest`, so it still goes on at the next block.

## What an independent check then tried

An independent check damaged copies of a log in 13 ways. The eight that touched only old writes were mended with the last serial, among them zeroed sectors, whole blocks and a length. The five that also lost a later entry or the sync mark were refused, by `vouch` too. Two kills during a mend lost nothing, and a gateway that had gained peers since its backup was refilled instead.
