# A leader's bad byte stopped a whole island

Script: `damaged_write_ahead_file_enters_checkpoints`. Found by the check of the cluster's core.

**How it showed.** A byte went bad in the leader's write-ahead file. An empty follower fetched the leader's checkpoint and failed to open it, without end. When the leader restarted, the island was down for good.

**Cause.** Every later checkpoint copied the file unread, under a good checksum, so no check found anything.

**Fix, test and cost.** Those of [the flipped bit](flipped_bit_loses_tickets_in_silence.md): the copy is opened before it counts. The backup is now refused, the leader goes back to its last checkpoint, and the follower refills. The case of three running gateways in `DamagedFolderTest` fails without the fix.

## What the independent checks tried

The independent check read the change, and did not repeat the damage to a running leader. It refilled a gateway of this version from peers of 0.3, and one of 0.3 in a mixed island, and both came back with every update.
