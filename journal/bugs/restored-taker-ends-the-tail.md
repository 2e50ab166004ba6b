# A restore of the taker ended the giver's tail (M18)

Found by reading the limits, which called it impossible.

**How it showed.** A subscriber was away during a move, and the new island was restored. The subscriber never got the old island's last serials, though that island still had them.

**Cause.** A giver sends its tail only while the holder's list shows that the zone was not hidden and changed since. It shows that by a strand, which went with the zone's first copy, and a restore loses that copy.

**Fix.** A restore keeps the strand of each zone that had followers, until the zone is hidden or replaced. Such strands go at the end of a list, where 0.7 ignores them.

Making the restored version the first copy was weighed. It has sequence 0, as an unchanged zone has at the giver, so a subscriber could take one for the other.

**Cost.** About 25 bytes in each list for such a zone. The subscriber applies the tail, but the restored copy then begins a new history, as after any restore.

**What is left.** The taker's own changes that only its history had are lost by the restore. The tail also stays withheld after a second restore, or if the giver or a hub before it runs 0.7.

**Tests.** `OddMovesTest.aSubscriberGetsTheGiversTailThoughTheTakerIsRestored`, which was expected to fail, and `butNotIfTheTakerHasHiddenTheZone`. It has not been run on real processes.
