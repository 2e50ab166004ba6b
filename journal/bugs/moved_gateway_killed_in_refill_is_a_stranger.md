# A moved gateway that was killed in a refill was a stranger

An independent check of 0.5.0 found it. Script: `moved_gateway_killed_in_refill_is_a_stranger`.

**How it showed.** It raised `not-a-member` at its next start.

**Cause.** A replacement deleted the member's name, and only the following start of the log wrote it again.

**Fix.** The name is part of the replacement. A start reads it before it finishes an interrupted replacement, so it looks in `next/` first.

**Test.** `ReplacementTest.aRefillThatIsInterruptedAtAnyStepLeavesTheSameMember`. It fails without the fix.

**Cost.** Three syncs in a refill.

## What an independent check then tried

An independent check ran the script, which passed. It also moved one of three gateways at 0.5.0, upgraded them one by one under load with a kill during the switch, and had the moved one refilled again. That gateway stayed a member, none of 2,132 saved updates was lost, and none of 23,417 answers had an older serial.
