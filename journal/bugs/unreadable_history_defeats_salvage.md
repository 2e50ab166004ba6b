# A sector that could not be read did not count as damage

Found by the independent check of the core. Scripts: `unreadable_history_defeats_salvage`, `unreadable_history_kills_gateway` and `unreadable_history_never_mends`. They have no ids in `KNOWN-BUGS.md`.

**How it showed.** With one sector of a zone's history giving EIO, `salvage` refused the whole folder. A running gateway ended its process, or never mended its store. A flipped bit in the same sector was handled well.

**Cause.** `FiledValue.load` threw a plain `UncheckedIOException`, and all that copes with damage catches only `DamagedException`. `RocksStore.failure` had the same gap for RocksDB's own files.

**Fix.** `DamagedException.ofRead` counts a failed read as damage, and so does `RocksStore.failure`. A permission, too many open files and a closed channel do not count, or sound folders would be set aside.

**Test.** `FailedReadTest`.

**Cost.** A read that fails only once now sends a gateway back to its checkpoint. RocksDB's failed reads are known by the words of its message, as it has no code for them.

## What an independent check then tried

An independent check read the fix, and found no fault. It ran `unreadable_history_defeats_salvage`, which passes, and tried no other failed reads.
