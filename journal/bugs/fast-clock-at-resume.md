# A fast clock at `resume` made a later restore show an older serial

J4, shown by the independent check of restores (`fast_clock_at_resume_lowers_later_serial`), on 4e555b16f. An island was restored under a right clock, and started with one that kept local time, an hour fast. A second restore from that backup began 36,000 serials below what hosts had.

**Cause.** The first `resume` [raises the serials](../serials-beyond-the-ceiling.md#a-clock-that-is-slow-at-the-restore) by any gap of five minutes since the restore. It takes the earlier clock for the wrong one.

**No rule on the gap can mend this.** After a slow clock at the restore, the serials must rise by the gap. After a fast one at `resume`, they must not. The island has the same two readings in both pasts. Only the operator knows which clock is right.

**Fix.** A restore notes the machine's clock and its time since boot. If the gateway then starts five minutes further on than the machine has seen pass, the first `resume` is refused, and shows the clock. Given again, it goes ahead.

| when the clock moved on | result |
|---|---|
| The operator was slow to start the gateway. | The machine saw that time pass, so nothing is asked. |
| It jumped before the start, or the machine was off. | The operator is asked once. |
| It was set while the gateway ran. | Nothing is asked. Somebody has just attended to it, and `slow_clock_at_restore_lowers_serial` demands that `resume` then works. |

**What is left.** A clock that is set wrongly forward between the start and `resume` still does the harm, and so does an operator who repeats the order under a wrong clock. Only the gateway that takes the order looks at its clock.

**Cost.** A script that restores, switches the machine off for five minutes, and resumes must give `resume` twice.

**Test.** `RestoreClockTest`.
