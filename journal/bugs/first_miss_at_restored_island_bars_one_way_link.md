# A first miss at a restored island is slow, and bars a sound one-way link

**Open.** Script: `first_miss_at_restored_island_bars_one_way_link`. Found by the independent check of the fixes to links. [The fix for replays after a restore](replay_after_restore_publishes_hidden_zone.md) caused it. No data is lost and no answer is wrong.

**How it shows.** An island that has never heard from a restored one misses a name there. With a round trip of 9 s and no loss, the miss took 92 s, against 11 s. Later misses left a working one-way link unused, and took 16 s, against 9 s. No alarm was raised.
With one contact of 25 s a day, the first miss was answered a day after its `expected_at`. It showed in three runs of three, and not without the restore.

**Cause.** From reading: `StreamState.receive` drops a fragment that names no epoch, and leaves it to the source's timer. `StreamLeader` reports that resend to `Backlog.unanswered`, which doubts the one-way legs for four times the wait, six hours at most.
Why the miss takes 92 s, and not a round trip and the margins (about 40 s), was not traced.

**To try.** When the other's epoch first becomes known, send the unacknowledged fragments again at once, and do not count that as unanswered. No fix has been attempted.
The source cannot tell a refused fragment from one that is still on its way, so this would repeat what is in flight at every first contact. Undoing the fix for replays would bring back a worse bug.
