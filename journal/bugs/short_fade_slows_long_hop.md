# A short fade slowed a long hop

Script: `short_fade_slows_long_hop`. Found by an independent check.

**How it showed.** After a fade of 5 s the sender kept to a few percent of the rate.

**Cause.** The trial leaves a round trip after the loss, so it always passed.

**Fix.** A trial ends once four later samples show the old rate sound. One that passes counts only if the old rate then fails again, which what left meanwhile shows at no further round trip. A lowered rate is tried against the plan's by the clock, and lapses after ten idle minutes and two round trips. The backlog arrived after 51 s.

**Tests.** `OutdatedLessonTest.aShortFadeLeavesALongHopAtItsRate`, `yesterdaysSlowLinkDoesNotSlowTodaysBacklog`.

**Cost, and what was rejected.** The trial still runs for about as long as the fade did. A long hop that really is slow is measured anew for each backlog.

## What an independent check then tried

An independent check read the change and ran its script on real processes, where it passed. It tried no other input.
