# Moves: the last seeds of 0.7, and what is left

## The seven seeds

All seven were replayed on the product of 2831b212, and failed again.

| seed | verdict |
|---|---|
| 44002971 | **A wrong answer,** [mended](bugs/late-reply-after-a-clock-was-set-back.md). The seed passes with that change alone. |
| 44002497 | A stall, [mended](bugs/late-list-keeps-the-copy-away.md). The seed passes with that change alone. |
| 44002748 | The exception was the check's. Its model had rejected a step, which is not judged after a rollback, and `Bars` then met a serial that the model lacked. That is now a named violation. The step was the leap at `resume` after a restore: 7,375 serials, where the model allows 5,001. A longer leap is safe. The island's clocks had been 30 minutes ahead just before the backup, but the excess was not traced to that. The bound was not widened, so the seed still fails on that build. |
| 44001943 | Under a tight cap, a whole replica never got its first change. No serial was skipped. Not traced. |
| 44002566 | An origin never forgot an outside name that had been hidden. No zone moved wrongly. Not traced. |
| 44002243, 44002773 | A checkpoint had no second copies, in seeds with no move. They look like the known issue of a member that joins with a full disk. Not traced. |

## Left open

| bug | state |
|---|---|
| M18: the new island is restored | [Mended since](bugs/restored-taker-ends-the-tail.md). |
| D4: a serial is used again ahead of the papers | The window is now one round trip to the giver, as papers are asked for. Withholding the zone meanwhile would stop a new site that has yet to reach anybody, so it was not done. `KnownMoveBugsTest` has it. |
| W15: only the taker knows a deed | Two tests failed to show it. In both, the giver that went back was told the offer again, and signed again. It has no test and no mend. |
| L3: an island at 0.6 takes part | Only that program could keep the tail. A subscriber at this version now raises `serials-skipped`. |
