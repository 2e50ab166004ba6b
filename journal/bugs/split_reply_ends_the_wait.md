# Half of a reply ended the wait for an apex

An apex has a verdict in two zones: its own, and the parent that delegates it. Only the second answer may end the wait. The asker found such names by looking through the message in hand.
A reply over 1 MiB is split, so each half showed one answer. Seed 820154 then asked again for a name that was on its way.

It was also a wrong answer. In `ConfirmationsTest`, the child's half ended a confirming ticket while the parent's copy still denied the DS set.

The writer now names the pairs of the whole reply in its first part, so how a reply is cut cannot matter. Keeping both verdicts in one part was not possible, since two of 512 KiB do not fit.

Two more ways to end on one answer were found by reading, and go with it:

- If the parent's verdict was too large to send, the child's confirmed the denial before the refusal was read. A refusal now counts as the second answer. The test shows this too.
- An item that dropped the name, ahead of its answer, cleared the note that two answers were due.
