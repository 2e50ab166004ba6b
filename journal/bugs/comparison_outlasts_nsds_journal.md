# A comparison could outlast NSD's journal

Script: `comparison_outlasts_nsds_journal`, also with `--later`. Found by the independent check of followed zones. The mend 1aad2aca8 brought it.

**How it showed.** NSD keeps five steps. With a whole transfer of 17 s and a serial every 2 s, the history had serial 13 alone, and not 2 to 13. The records were right.

**Cause.** With no last step to compare, as after a copy, a change waits for a whole transfer. The IXFR was asked for only afterwards.

**Fix.** `HeldSteps` fetches the IXFR before the copy, and again at each NOTIFY. The steps are kept from check to check, since a transfer may break off, or be of an early serial.
They are applied once their hashes lead from our records to the copy. If they do not, the check asks for an IXFR as before.

A primary that gives no copy for about four minutes is followed unseen, as before, and the held steps serve for that too. Each fetch asks for the last held step again, and drops them all if it differs. So steps that the primary has taken back are not joined to its new ones.

**Cost.** One short IXFR for each NOTIFY during a comparison. The steps of all zones together may take a thirty-second of the heap.

**What remains.** The zone still waits for the comparison. In the script it stays at its serial until the changes stop, and then takes them all.
Serials that the primary drops meanwhile are still skipped if the steps outgrow their heap, if the leader changes, if the primary sends no NOTIFY, or if it keeps only one step.

**Options that lost.** No attempt failed. These were ruled out by reading:

- One IXFR before the copy. It misses the steps made during the transfer.
- Steps that last for one check. They are lost with each transfer that breaks off.
- Applying the steps past the copy's serial at once. No copy has borne those out, so they wait for the next check.

**Tests.** In `EverySerialTest`, `whenAComparisonOutlastsThePrimarysJournal`, `whenThatComparisonBreaksOff` and `whenEveryComparisonBreaksOff` fail without the fix. The two tests after them show that steps of another history are dropped.
