# An island that was formed again published its hidden zones

No script. Known bug KS2. Found by the review of the limits that 0.5.0 admitted.

**How it showed.** After `form --rebuilt` or a wrong `form --new`, only the patterns of the config and the zone files were hidden.

**Cause.** The orders were lost with the state.

**Fix.** In part: [neighbours report the zones that they saw hidden](../lost-hides.md), before the session in which they would get them. Both kinds of forming were tried on real processes, and the zone was hidden again.

**Test.** `LostHidesTest.anIslandThatIsFormedAgainHidesItToo`.

**Cost.** As for [a restore](resume_publishes_zone_that_neighbour_saw_hidden.md).

**Still open** (`hide-that-no-neighbour-saw`, `LostHidesTest.soItDoesAZoneThatWasNeverPublished`). A zone that was hidden by an order before it was added has never left the island, not even its name. The new island has the same files and hears the same messages as one that never gave the order.

## What an independent check then tried

An independent check read the paths of `form --rebuilt` and of an island that is formed again, and ran neither. It tried the same reports after restores. By reading, a report is ignored if a slow clock gave the new island an epoch before its last.
