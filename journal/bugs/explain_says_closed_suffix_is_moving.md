# A closed suffix was explained as a move

Script: `explain_says_closed_suffix_is_moving`. It has no id. Found by the independent check of the operator's tools.

**How it showed.** Headquarters told its operator to finish a move, where a site had closed its suffix.

**Cause.** The two look the same from another island, so that a closed suffix reveals nothing. The explanation named only one.

**Fix.** It names both, and the island whose status tells them apart.

**Test.** The first case of `MovesIT`.

**Cost.** None.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. It tried no other input.
