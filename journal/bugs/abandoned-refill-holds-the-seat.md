# An abandoned refill held the seat

KC9, with no script. [An independent check](../checking-excerpts-and-votes.md) found it.

**How it showed.** A gateway was moved, and given up while it awaited a refill. Its peers refused it at its first address for good.

**Cause.** A peer that had agreed to a refill followed the member nowhere until it heard the new folder's name.

**Fix.** It also follows a machine whose greeting asks for a refill. The seat is then marked as taken over, and admits only a later folder than the peer knows. Otherwise an old disk could come back there, and acknowledge entries that the other machine's copy lacks.

**Test.** `NewAddressesTest.aGatewayCanBeReplacedAtItsFirstAddressAfterAMoveThatFailed` and `SeatsTest`. Both fail without the fix.

**Cost.** The log's row `q` has a third value, which 0.5 reads as a consent. A machine that comes back with its old folder must still be emptied, as the alarm says.

**A wrong guess.** Clearing the seat at the member's removal would not help: `member replace` removes nobody until the new machine runs.

## What an independent check then tried

An independent check moved a real gateway, and gave it up after one peer had agreed to its refill. Back at its first address, its old folder was refused under `peer-address`. Once emptied it was refilled with no order, and an update that it then helped to save outlived the other gateway that had it.
