# The last ways to skip serials in a move

**The problem.** After [tails and first copies](subscribers-through-a-move.md), a subscriber still skipped serials in five cases, all known from reading. Each first got a test, which failed.

| case | tests that failed before |
|---|---|
| The taker restarts before the papers come, or retires a key. | 3 of 3 in `FirstCopyTest` |
| The giver is restored from a backup that has the tail. | 3 in `RestoredGiverTest` |
| The subscriber is cut off only between two moves. | 9 in `CarriedReplicaTest` |
| A third island removes the giver. | See [removing a giver](removing-a-giver.md). |
| The taker runs 0.5. | None was run against 0.5. `PartingTest` has its mark, and a list with no strand. |

## One rule, or four mends

| option | verdict |
|---|---|
| The history moves with the zone, and a subscriber takes no copy that leaves a gap. | It would delete about 650 lines. But a zone that was hidden and changed, or added with `--force`, would stall at every subscriber until someone there gave `refill`. Moves would also wait for each follower's upgrade. |
| Only the second half: refuse a copy that leaves a gap. | Where the steps exist, it turns a skip into a stall that ends in the same skip. |
| A moved zone is a new zone. | It skips saved updates in plain use. |
| Mend each case. | Chosen. |

## The first copy comes from the history

The first version was held in memory until its copy was sealed. The history after it is kept anyway, so the leader now undoes that, and checks the digest. The stamp need not be stored, since it is the zone's addition. Only the time is.
The undoing is shared with followed zones. It takes 64 bytes of heap for each edited record, and gives up with a warning at a quarter of the heap.
Making the copy only when a follower asks was rejected. The undoing would grow with the blackout, while at the listing there is usually nothing to undo.

## Tails outlive a restore

A restored giver may have missed a `hide`, so its tails wait until it sees the zone published in a later list. "Until it has heard the holder" was too weak: a holder that hid the zone and gave it on says nothing of it.
The island in between two moves may be restored too. Its list then has a new epoch, and its tail the old one, so a tail now names the head that it follows.
A tail that does not fit is no fork once the subscriber has adopted another epoch, since the adoption kept the replica. Seed 9700123 had met that before this change, and ended under a second `forked-history`.
A tail is also held back from a holder that tells no strand. The price is that papers too long for their followers now cost the tail as well.

## A subscriber carries its replica

A tail is of no use without the version that it follows, and the subscriber gave that up when the zone left the list.

| option | verdict |
|---|---|
| Put the records aside in the store. | Each move would write the whole zone at each subscriber, in one command. |
| A tail includes the first copy. | A new message, and the giver would keep a copy for each stay. |
| Pass the replica to the next holder at once, and ask there. | Each move would wait a round trip more, and for an island that may be out of reach. |
| Keep the replica, withheld until the copy is in. | A large zone on a thin link would miss for hours, where it used to be served name by name. |
| Keep it, and show it once the holder lists that very sequence as its first. | Chosen. The copy would show the same version. It asks anyone only if the list shows a gap. |

An island that was ever restored shows nothing before the copy, as its lost life may have shown more.

**What the simulation found.** Its check of skipped serials had left the moving zone out. `MovedSerials` now judges it, and excuses only a `hide`, a dismissal, an opened suffix that had changes, the subscriber's own restore, and that of an island which held the zone in or after its backup.
All unit tests passed at the first try, and yet 5 of the first 64 seeds with a `Shuffle` failed, and then 3 of 80. Two were faults of the check, and one was in [a giver's answer](removing-a-giver.md). The others were these:

- An origin was asked once, though the zone came back to it and changed. It is now asked again under each new deed.
- Asking an island that had nothing replaced the replica's hash chain, so its maker's later tail did not fit. The first mend kept that head at the subscriber. It gave way to the one below.
- An origin that listed the zone again ended the carrying, though another island had steps in between.
- A zone with no followers was numbered afresh by its taker, so the same version had two sequences when it came back. The papers now give each sequence that fits.
- A subscriber that held the suffix, and gave it on without adding the zone, was no longer a follower.

**What an independent check then found.** On real processes, five random runs with kills, key rotation, large updates and a giver's restore passed. A zone that came back unchanged to an island with no tail left gave three faults, and each now has a test in `CarriedReplicaTest`.

| fault | cause | mend |
|---|---|---|
| Subscribers lost their history, or skipped two serials. | That island began one sequence further on, since it knew its former head only from a tail. | It notes the head whenever a zone leaves. |
| They would still have skipped. | The replica did not have that head's hash chain. | A tail names the head that it follows, and a replica that was passed on takes it if the digests agree. |
| They missed the zone for over 150 s, with all links up. | A question was taken for a repeat, as the last answer was unacknowledged. | One from the end of what was sent is always answered. |

Of 1,200 fresh seeds, 8000064 met that stall too. In 8000763 a zone that its origin had listed again moved on before the copy came, and the deed alone dropped the replica. One that awaits a first copy is now kept for the next list.
In 8000939 the zone had passed a restored island, so the next began with the same records at a later serial, and its tail did not fit. The tail now names that serial too.
In 9720064 the zone went back to its giver and left again, and the end of the first tail came late. The giver had been left out of the islands to ask, so that one which was switched off would hold up no zone that had changed while hidden. A wait with an alarm is better than a skip, so it is asked too.
In 9730163 a question elsewhere cost the replica its hash chain again, since a tail names a head only where a stored stretch begins. Dropping the subscriber's own copy of that head had been a wrong guess, and it is back. A stretch now also begins at the first version. A unit test for this passed without the mend too, and was deleted, so only the simulation guards it.
In 8101139 a replica changed its origin while replies from the old one were staged, and they stayed. Passing it on now ends them.
In 9430789 and 8100239 the taker had once been restored, and so added the zone at a later serial. That is another digest, so a new strand began and the giver held its tail back. The strand now goes on if the giver's serial gives the giver's digest.

**What was left.** If such an island passed the zone on without adding it, the papers had a later serial than the last that was published. [That was mended later](late-and-long-papers.md).
The independent check also left three mild faults, which the known issues list: the wording of `adopt`, a first removal that is refused, and a hub that does not compare again.

**Cost.** A subscriber keeps the replica's memory while the zone is awaited. A name that is new at the taker is denied, at the replica's true age, until the copy and its steps have come. Before, it could be fetched while the copy was on its way.
If a former holder that may have steps is out of reach, the zone waits under `feed-stalled` for it, or for `refill`.
