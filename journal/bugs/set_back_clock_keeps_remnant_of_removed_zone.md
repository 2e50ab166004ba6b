# A clock that was set back kept a removed zone's remnant

Found by an independent check, with the script of this name. It is KC24.

**How it showed.** A merged zone's names missed until the origin's clock had caught up with its error.

**Cause.** The remnant waited for a list that was dated after the last reply.

**Fix.** [The rule for cuts](../cuts.md) mended it. The script passes with that rule alone.

**Test.** `CutsTest.aRemovedZoneGoesThoughItsLastReplyWasDatedAhead`.

**Cost.** See that rule.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. It tried no other input.
