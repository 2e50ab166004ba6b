# A primary's large change can exhaust a small heap

**Open.** K74.

**How it shows.** With a heap of 128 MiB, the reader of an IXFR runs out of memory before it refuses the transfer.

**Cause.** `TransferReader` keeps up to 256 MiB of deltas, whatever the heap. A client's transaction is checked against the heap, in `Updater.requireRoom`.

**Test.** `external.xfr.KnownBugsTest.aDeltaThatTheHeapCannotHoldIsRefused` runs the reader in a process of its own. One name's edits of 32 MiB on a small heap are still untried.
