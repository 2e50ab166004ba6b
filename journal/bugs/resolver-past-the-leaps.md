# A resolver that was added again repeated lost serials

`resolver-past-the-leaps`. It was left over from [the fix for `zone add`](capped_leaps_lower_serial_of_added_zone.md).

**How it showed.** Once an island's leaps added up to 2^31, a resolver's zone started at 2,000,000,002 both before and after a further restore.

**Cause.** No serial is then newer than all that may have been shown. `zone add` refused, and `resolver add` took a capped leap.

**Fix.** In format 4 it refuses by the same rule. The operator chooses a serial by adding a zone at that apex with `--keep-serial`, and removing it.

**Test.** `EarlierLifeTest.aResolverIsRefusedOnceNoLeapIsSafe`, which also takes that way on. Without the fix nothing is refused.

**Cost.** Two more orders for each new resolver, after some 21 restores.

## What the independent checks tried

The independent check read the change and saw no defect. It ran nothing for it.
