# `upgrade` stopped an island whose gateways had different packages

Found by the independent check of the hand-over, which caused it. Script: `upgrade_with_mixed_packages_stops_island`. It has no id in `KNOWN-BUGS.md`.

**How it showed.** An island on 0.4.1 had the package of 0.5.0 on two gateways, and this one on the third. `upgrade` succeeded, two gateways raised `disk-failed`, and updates stopped for good.

**Cause.** Both packages held the same last 0.4, so nothing told them apart. They converted to formats 5 and 6, and effects of the one reached members of the other.
The danger was seen when the hand-over was built. The wrong guess was that a comparison would refill the odd member, and that a sentence in the guide would do.

**Fix.** The last 0.4 is pinned anew. Its trial adds the output's format to the digest that members compare, so the order is refused whichever gateway takes it. Converting to format 5 would also have been safe, but the last 0.5 would then run with its old rules, and skip a followed zone's serials.

**Test.** `UpgradeFrom05IT.anIslandStillOn04IsNotSwitchedWhileItsPackagesDiffer`.

**Cost.** A gateway with the package of 0.5.0 words the refusal as a difference of states, and adds its usual advice to empty a folder.

## What an independent check then tried

An independent check gave two gateways the last 0.4 of the package of 0.5.0, and one the new package. The order was refused, and worked once all had the new one. None of 1,182 updates was lost.
