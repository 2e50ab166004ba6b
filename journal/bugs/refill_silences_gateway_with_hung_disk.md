# A refill silenced a gateway whose disk hung

The independent check of the members' fixes found it, as a cost of [the fence's fix](resumed_old_machine_shows_older_serial.md). Script: `checks/mended/refill_silences_gateway_with_hung_disk.py`.

**How it showed.** Of five gateways, one whose disk hung refused every lookup once another was refilled.

**Cause.** The fence ignores peers that know of a later refill. Only the raft loop told it of one, and that waits for the disk.

**Fix.** A ping lists the origin of every member's latest folder. The fence learns from that, and so ignores the replaced machine instead of those who know of it. It learns nothing about its own member, so a replaced machine still counts none of them.

**Test.** `FenceTest.aNodeWhoseLogMissedARefillLearnsOfItFromItsPeers`. It fails without the fix. `itThenMakesNoMajorityWithTheReplacedMachine` guards the other side.

**Cost.** About 12 bytes for each member in a ping. The rounds of lookups are unchanged.

## What an independent check then tried

An independent check ran the script on five real gateways, and the one whose disk hung answered. By reading, a replaced machine can learn of another member's later refill, and then stops ignoring its peers. They still ignore it, so it makes no majority.
