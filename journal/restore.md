# Restores, and an island that goes back in time

## How far a serial leaps

A backup cannot know the last serial that was shown, and RFC 1982 leaves less than 2^31 of room.

| rule | fails when |
|---|---|
| ask the replicas | the link is down, and local clients may have seen more than any replica |
| a fixed 2^30 | the same backup is restored twice, which repeats serials; and two restores in a row pass 2^31 |
| a rate times the backup's age | a bulk load follows the backup: 653,743 transactions took under a minute |

So the leap is a constant that covers bursts, 100 million, plus 100 a second, which makes a later restore from one
backup pass an earlier one. The full-size backlog averages 0.54 transactions a second. The operator can override both.

## Salvage is a restore

A lone survivor could have been left in its epoch with a shorter member list. But it may lack updates that replicas
have, and tickets that hosts hold, which is exactly a backup's position. So it replays its whole log into a checkpoint and
takes the same path, at the price of an adoption and a full copy at every replica.

At full size (2 million names and the backlog's history, on a loaded machine) a backup took 7.9 s and 137 MB, a
restore 21 s and a salvage 22 s.

## A fork within one epoch

The feeds were built to find a fork when a session opens, and their own tests passed. On real processes, with an origin
put back on an older copy of its folder, the replica raised `forked-history` in one run. In the next it raised only
`feed-rejected`, and was still there after 90 s.

The rollback had taken the post's streams back too. The origin numbered new pieces as it had old ones, and the replica
dropped them as repeats. The origin in turn awaited pieces that it had acknowledged and forgotten, which nobody would send
again. So no session could open, and the feed's check was never reached.

Receipts now prove both: one covers a piece that was never written, or its sender has had more acknowledged than we hold.
The second needs a number for each channel in each receipt, about 6 bytes. It is there because the first is blind once the origin has
written as many new pieces as it forgot. The cure reuses the restart of streams at a new epoch, for that one correspondent.
