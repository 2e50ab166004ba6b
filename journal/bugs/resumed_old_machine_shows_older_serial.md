# A resumed machine helped to show an older serial

Script: `resumed_old_machine_shows_older_serial`. It was a known issue of 0.5.0.

**How it showed.** C was suspended, and another machine was refilled at its address. When the first was resumed it left the log, but A and it still answered from before a saved update.

**Cause.** The fence knew members by name and address, and nothing ever took a floor away.

**Fix.** Probes and floors name the sender's folder, and count only if the log accepts that. A node that learns that it is old counts in no round until it is refilled and has read through the log.
On five gateways, one that missed the refill could count both the old machine and a peer that knew better. So each message also has the latest refill that its sender knows of, and a node that knows of less ignores it.

**Tests.** `ResumedMachineTest`, on three and five gateways, with and without greetings. All four fail without the fix. `FenceTest.aNodeThatHasLostItsFloorCountsInNoRoundUntilItHasAnother` covers the node's own side.

**Cost.** About 20 bytes in each probe and floor. A node that was found old counts in the fence only once it has a view. Of five gateways, one whose disk hung refused after a refill, which is [now mended](refill_silences_gateway_with_hung_disk.md).

## What an independent check then tried

An independent check ran the script, and saw no older serial. On five gateways, three refills of one member cost the others no lookup. A gateway whose disk hangs now refuses once another of the five is refilled, which 0.5.0 does not (`refill_silences_gateway_with_hung_disk`).
