# A moved gateway that was killed in a refill was a stranger

An independent check of 0.5.0 found it. Script: `moved_gateway_killed_in_refill_is_a_stranger`.

**How it showed.** It raised `not-a-member` at its next start.

**Cause.** A replacement deleted the member's name, and only the following start of the log wrote it again.

**Fix.** The name is part of the replacement. A start reads it before it finishes an interrupted replacement, so it looks in `next/` first.

**Test.** `ReplacementTest.aRefillThatIsInterruptedAtAnyStepLeavesTheSameMember`. It fails without the fix.

**Cost.** Three syncs in a refill.
