# A peer that missed the end of a refill never followed that member's move

A lead from reading by the independent check of the core, with no script.

**How it showed.** A gateway agreed to a refill and went down. The member was refilled and later moved. The first gateway refused it at the new address for good.

**Cause.** Only a greeting from the old address ended the consent.

**Fix.** The new folder's name ends it, whether the member or a third one tells of it.

**Test.** `NewAddressesTest.aPeerThatAgreedToARefillAndWentDownFollowsALaterMove`, which fails without the fix.

**Cost.** None. A refill that is given up before its offer still holds the address (KC9).

## What an independent check then tried

An independent check read the change, and found no fault. Gateways that went down during a peer's refill rejoined each time. It did not try a move afterwards.
