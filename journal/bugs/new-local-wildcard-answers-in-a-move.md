# A local zone that was added in a move answered for a zone below it

Left by [the fix for local wildcards](wildcard-answers-for-unknown-zone.md), and found by reading. It has no script or id.

**How it showed.** While the suffix above was moving or closed, a name of the zone below got the local wildcard's address.

**Cause.** Only a local zone that was there when a replica went kept its cut. A test of the same mistake elsewhere showed that a giver kept none for its own copy.

**Fix.** A local zone answers only the names that exist in it, until it has once known its cuts. Its claim says so. A giver keeps the cut of a copy that it drops.

**Test.** `CutsTest.aLocalZoneThatIsAddedDuringAMoveOrClosureGuessesNothing` and `aGiversLocalWildcardDoesNotAnswerForTheZoneThatItGaveAway`.

**Cost.** The new zone's wildcards, DNAMEs and delegations miss until the move or closure ends. So do an old one's, if its island is upgraded meanwhile.

## What an independent check then tried

An independent check added a local wildcard at the giver, the taker and a third island in the middle of a move, and killed the third. No wildcard answered for the zone below, and each answered its own names after the move.
