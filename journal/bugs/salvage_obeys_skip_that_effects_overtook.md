# `salvage` obeyed a `skip` that effects had overtaken

KL10, with no script. It was left over from [an earlier fix](overruled_skip_empties_later_salvage.md).

**How it showed.** A gateway was given `skip` for an entry that the others had applied. It started, passed the entry by the leader's effects, and died at once. Its salvage left the entry out.

**Cause.** Effects passed the order without a ruling, and the mark of what was applied trailed.

**Fix.** A gateway with an order ahead of its state takes no effects. It meets the entry in the log, and passes it only by a ruling, which a salvage reads.

**Test.** `SkipTest.salvageIgnoresAnOrderThatItsNodeHasJustGonePast`, which fails without the fix.

**Cost.** That start applies the log, which is slower than effects.

## What an independent check then tried

An independent check read the change, and found no fault. It did not kill a real gateway just past an overruled order.
