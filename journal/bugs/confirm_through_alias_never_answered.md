# A confirmation through an alias that led back was never answered

Script: `confirm_through_alias_never_answered`. Found by the check of clients and access.

**How it showed.** A chain went from Tharsis to Earth and back to a name that Tharsis lacks. With `confirm=true` its ticket stayed pending for good. The mirror case, which ends at Earth, was denied without asking Earth.

**Cause.** The last of an answer's zones was taken for the one where its chain ended. But each zone is listed only once, at its first visit.

**Fix.** An answer names the zone that its last name was read from. Commands use that from format 4, and the leader's walk over the pending tickets then answers those that were stuck.

**Tests.** `WaitingNamesTest.aChainThatComesBackToThisIslandNeedsNoConfirmation` and `aChainThatComesBackToAnotherIslandIsConfirmedThere`. Without the fix the first ticket stays open, and the second is answered with the link down.

**Cost.** None.

## What the independent checks tried

The independent check confirmed a chain that led back to the asking island, under load and across an upgrade node by node. Its ticket was answered once.
