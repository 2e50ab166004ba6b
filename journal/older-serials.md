# Serials that are not the federation's to give

The fence and the feeds keep P2 by log positions and sequences, which say nothing once a history ends. Four cases were left
as documented exceptions: a zone copied again from a primary, a followed zone after a restore, a zone that a backup lacks or
a rebuilt island, and a suffix that moves. Three tests even required the fault: a catalog member going from 5 to 1, a rebuilt
origin's 2 after 4, and `restore --serial` 4000000000 after 1, which RFC 1982 calls older.

## Where to compare

None of the rejected options was built.

| option | why not |
|---|---|
| at each place that installs, empties or removes a replica | there are eight, in two packages, and one that is missed is a silent fault |
| in the zone table, at every change | it would need a snapshot in the middle of a commit, and rows of its own in every checkpoint |
| **after each log entry, the new view against the last** | chosen: it sees what clients see, whoever made the change |

`SerialGuard` hears which apexes changed. A row is stored only while an apex shows nothing, so a zone in service costs
a few trie lookups an entry and no write. A bar is a bit of its own: the feeds rewrite "withheld" at every heartbeat, and
would have lifted it.

## Not within one history

The first idea was to bar any serial that is not newer than the last. But operators lower a serial by jumping round the
circle, and a replica may apply both jumps in one entry: it would then be barred for good. So a later sequence of the same origin and
epoch is trusted, since that origin has checked it. That also carries one `rewind` at the origin to every replica.

Sequences mislead across a fork, so an adopted fork's copy arrives barred, and is judged by its serial.

The simulation's workload jumps serials by up to 2^31, and restores by a leap of 100 million. Two of its quick seeds (25 and 124) stalled
at once under the guard: a replica had been going to an older serial there, unseen by an invariant that orders by epoch. Its operator now rewinds.
That alone would have hidden a bar with no cause, so `Bars` judges each one by the model. Both seeds pass it at `60c3a50`.

## Withhold, or keep the old version

A followed zone keeps its old version, as the check comes before the copy is taken. A replica is withheld instead: a hub must hold
the new history to pass it on, and to know when it has caught up, so keeping the old would need two tables for one apex.

## With no record

A restored island cannot know which zones it had after the backup, so every zone that it numbers later takes the leap, once. A time limit
on that would have been a guess about how long secondaries remember.

A rebuilt island has no evidence at all. The replicas have, but a round trip too late for its own clients, and P5 forbids waiting. A marker beside the
config would be lost with the same machine. So it takes the operator's word, `form --rebuilt`, and the replicas guard themselves.
