# A flood on one port closed quiet clients of another

Script: `dns_flood_closes_quiet_clients`. Found by the independent check of [the heap budget](../heap-budget.md), which caused it.

**How it showed.** During a flood on DNS over TCP, up to one in a thousand of the machine's own health checks was closed with no reply.

**Cause.** While evicted connections were slow to let go, `HeapBudget` turned away whichever account was being charged, however little it held.

**Fix.** It now turns away only those in the fullest pool whose holder has at least half of the mean there. Others get room by an eviction, as usual.
Many small holders could then pile up evicted bytes. So once those pass half of the limit, only pools that hold under a sixteenth of it are spared.

**Tests.** `HeapBudgetTest.aFloodThatOutrunsItsEvictionsTurnsNoQuietClientAway`, and `aFloodOfSmallHoldersIsBoundedToo` for the bound. In the script all 7,071 health checks were answered.

**A test that was wrong.** `evictingMakesNoRoomUntilTheEvictedHaveLetGo` had failed since the allowance for evicted bytes went from a half to a quarter. It expected room while an evicted account still held half of the limit.
It now expects a refusal then, and room once that account is closed.

**Cost.** Evicted connections may briefly hold about half of a limit, and not a quarter.

## What an independent check then tried

An independent check read the rule, and ran the script once. All 3,803 calls of `/healthz` were answered.
