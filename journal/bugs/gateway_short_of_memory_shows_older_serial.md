# A gateway that was short of memory rejected a sound message, and went astray

Script: `gateway_short_of_memory_shows_older_serial`. Found by the independent check of the operator's tools.

**How it showed.** One follower had a limit on its address space and could not build a copy of 110 MB. It gave up the feed in its own state alone,
and went on answering from old zones, so serials went back and forth between gateways.

**Cause.** The `OutOfMemoryError` came in the background. `Preparation.result` handed it on inside a `CompletionException`, which the feed's inbox took for a bad message.

**Fix.** `Preparation.result` throws an error as it is, so the gateway stops, as it does when the same allocation fails on its state thread.
The three places that turn any runtime exception into a replicated result catch no error. Reading what else can reach them showed two more ways, neither of which was seen to happen:

- `ZoneAssembly` dropped a part when an error ended its background work. Until the process had stopped, the state thread could go on without that part. It now keeps the error for the command.
- zstd reports a failed allocation as a runtime exception, which was read as bad data. `Compression` now turns it into an `OutOfMemoryError`.

**Tests.** `PreparationTest` and `ZoneAssemblyTest` failed on the old code. `CompressionTest` gives zstd's two exceptions to the new class; no real allocation fails in it.

**Cost.** Such a gateway stops, and stops again at each start until it has the memory.

## What the independent checks tried

The independent check put the limit on the leader, and tried margins of 5 and 110 MiB on a follower. Each time the gateway logged the lack of memory, and no serial went back. It made no allocation of zstd fail.
