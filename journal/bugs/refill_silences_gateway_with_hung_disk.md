# A refill silences a gateway whose disk hangs

The independent check of the members' fixes found it. It is open, as a cost of [the fence's fix](resumed_old_machine_shows_older_serial.md). Script: `checks/known/refill_silences_gateway_with_hung_disk.py`.

**How it shows.** Of five gateways, one whose disk hangs refuses every lookup once another is refilled, until its disk is back. Its `/healthz` fails, and the other four answer. On 0.5.0 it answers.

**Cause.** The fence ignores peers that know of a later refill. Only the raft loop tells it of one, and that waits for the disk.

**Why it stays.** Counting those peers would let this gateway make a majority with the replaced machine. To learn of the refill from the fence alone, each message would have to name every member's folder.
