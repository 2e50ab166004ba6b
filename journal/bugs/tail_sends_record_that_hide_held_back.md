# A tail sends a record that `hide` held back

Found by the independent check of the fixes for feeds, with the script `tail_sends_record_that_hide_held_back`. [The fix for moves](../subscribers-through-a-move.md) caused it.

**How it showed.** A private record was added in a blackout. The operator hid the zone, deleted the record and published the zone. The subscriber was later sent the record, and answered with it.

**Cause.** `hide` kept a tail, and `publish` let it out, whatever had happened in between.

**Fix.** A tail outlives `hide` or `publish` only if the zone is still this island's, and has the tail's last sequence and hash chain. The sequence alone would miss a zone that was added afresh, and one that moved while it was hidden.
A tail is also dropped when its zone is listed again at another sequence, and when a lost `hide` closes its suffix. Those two come from reading, and have no test of their own.

**Test.** `PartingTest.norDoesOneThatChangedWhileItWasHidden`.

**Cost.** The subscribers of such a zone skip the tail's serials.

**What is left.** The old island does not hear of a `hide` at the new one, and still sends what was published before the move. `dismiss` at the old island drops that.
`PartingTest.norDoesOneThatItsNewIslandHides` is expected to fail. No fix was built: the old island would have to ask the new one before each tail.

## What an independent check then tried

An independent check ran the script, which passed. It also took the private record out of a hidden zone by a load, by removing and adding the zone, and after two earlier rounds of `hide` and `publish`, with a kill before the last `publish`; the subscriber never answered with it. A zone that was hidden and published unchanged kept every serial, unless its origin restarted while it was hidden (`restart_while_hidden_skips_serials`). That was so before this fix too.
