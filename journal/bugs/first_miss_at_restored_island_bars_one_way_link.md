# A first miss at a restored island was slow, and barred a sound one-way link

Script: `first_miss_at_restored_island_bars_one_way_link`. Found by the independent check of the fixes to links. [The fix for replays after a restore](replay_after_restore_publishes_hidden_zone.md) caused it. No data was lost and no answer was wrong.

**How it showed.** An island that has never heard from a restored one misses a name there. With a round trip of 9 s and no loss, the miss took 92 s, against 11 s. Later misses left a working one-way link unused, and took 16 s, against 9 s. No alarm was raised.
With one contact of 25 s a day, the first miss was answered a day after its `expected_at`.

**Cause.** `StreamState.receive` drops a fragment that names no epoch, and left it to the source's timer. That resend was reported to `Backlog.unanswered`, which doubts the one-way legs.

**Fix.** From format 4 a source notes, when it first hears the other's epoch, which fragments it wrote before (`unnamedBelow`). If the first acknowledgement covers none of them on any channel, they were refused. They go again at once, the waits start afresh, and no link is doubted.
An island that reads such fragments acknowledges at least one, so an ordinary first contact repeats nothing. The receiver and the messages are unchanged. The script's first miss now takes 20 s, and its second 9 s.

**Test.** `FirstContactTest`. Four of its six cases fail without the fix. The others show that nothing is sent twice to an island that reads, and that a link which does fail is still gone round.

**Cost.** That first contact still takes a second round trip, which `expected_at` does not foresee, and which may need the next contact. It is the price of refusing replays. A source below format 4 waits for its timer, as before.
If a later message overtakes all the first ones and is acknowledged alone, they are sent twice.

**Rejected.** Sending them again as soon as the epoch is known would repeat what is in flight at every first contact.

**An independent check of the fix reports:** "The script passes. With 300 misses the first took 21 s and later ones 9 s (92 s and 16 s before the fix), also with both islands restored, the source's leader killed, or 20% loss; restoring again after they had met gave 19 s and 9 s."
