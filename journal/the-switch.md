# Switching an island from one program to the next

## The problem

Version 0.4 knew four stored formats, in 345 branches, and most fixes had to switch themselves off beside an older member. Version 0.5 knows one. So something must take a running island across, and
it cannot be the log. Members hold checkpoints at different positions. If each converted its own and replayed the rest under the new rules, they would end in different states.

All members must therefore stop at one entry, under the old rules, and convert the same state. That work belongs to the old program, so 0.4 got one more release, 0.4.1. Its branch, `last-0.4`, is in the history by `git merge -s ours`.
The classes named here are on that branch. [The manual](../docs/design/cluster.md#versions) lists the steps.

## Decisions

**The old program installs the result.** The first sketch had it leave a converted checkpoint in a folder of its own, for the new program to adopt. Then a *copy* of a data folder at that stage would have been adopted and trusted, although
a copy may have forgotten votes. The new program would have needed the old one's stamps to tell. Now the old program does what a refill does, with a checkpoint that it never reads, and adds the mark `format-5` in the same rename.
The new program has no code for adoption. The cost is that it must open the fresh log that 0.4.1 writes.

**Nothing is stored between the final checkpoint and that rename.** A member that is killed digests and converts again. Storing the agreement and the conversion would save a few seconds after a kill, and add two states to test.
It needs one thing instead: a peer that has switched must pass on the agreed digest, or the last member of a majority of two could never finish. The mark holds it, and the new program repeats those bytes without knowing them.

**A member reports its digest only once its checkpoint is durable.** So each member of the agreeing majority can finish with no log and no leader. Verdicts on failed entries, which come later in the log, are never read.
An entry that a majority applied alike was not skipped by a majority, and whoever has another state is refilled.

**The trial is a barrier with one byte in it.** A new kind of entry would have stopped 0.4.0, to which one may go back after a refused order. Version 0.4.0 ignores a barrier's bytes.
At that entry each member also digests its whole state, and the order is refused unless all are equal. The running comparison needs about 1,200 rounds to cover ten million tickets, so an island of two could have a difference that it has yet to find.
It would then have stopped at the final entry for good, with no majority. That can still happen if a state goes wrong between the trial and the final entry. Lookups go on, and `salvage` ends it.

**The stage is a row among the log's own,** which a restore and a salvage drop. A flag in the tickets' era would have come back with a backup, and frozen the restored island.

**The final state has its era closed, and drained by nobody.** The new members drain it once more, which opens the next era in the usual way. Tickets need no step in the converter.

**Members hand over together.** Neither program counts the other in its read fence. If each handed over when it was done, the first would refuse lookups until the second came, and the last from then until its own conversion ended.
So a member waits for every peer that it hears, for 30 s at most after a majority is ready.

**The hand-over is `execv`.** Labs, systemd and scripts watch a pid. A launcher that stayed as the parent would have changed every node's pid for good, and an exit code would have needed a supervisor that a lab lacks.

**The question of which program to run is any message of the old protocol.** An empty new gateway sends a roll call, which even 0.1 takes without an alarm, and is greeted. A switched gateway answers greetings with its mark.
An empty folder starts the new program, since the old one would refuse a config with new keys.

**A relay takes the order as a file.** It has no token, and need not serve HTTP.

## A wrong guess

A member that had missed the final entry first gave up its folder, to be refilled (`c2a0b15d`). That looked harmless, since the majority that switched can refill it.
The simulation disagreed in 2 of 600 seeds. One member was down through the switch, another then lost its disk, and the third was left alone with two empty peers. No data was lost, but the island needed a salvage
after faults that it would have survived on any other day.

| way out | why not |
|---|---|
| wait for every member before the hand-over | One dead member would stop updates for good. |
| let it apply its own log up to the final entry | It has seldom received that entry. |
| let the new program refill such a member from any one peer | A disk snapshot from before the switch looks the same, and may have forgotten acknowledgements. |

Now it converts its *own* last checkpoint, and starts as an ordinary member that lags (`afd5e71f`). It may vote at once, and cannot win, since the majority's logs are longer. No new log has the entries after its checkpoint,
so that state is replaced and never built on. A snapshot is caught as ever: its peers remember a later start. The checkpoint must have the final entry's voters, or a member that was once alone could elect itself.

## Checks

The simulation has no second program, so a stand-in plays it: 0.4.1 again, behind a converter that only drops the log's rows, and a wrapper that keeps its messages apart.

| check | result |
|---|---|
| `SwitchTest`: a power cut at every write from the order to the hand-over, at each member and at all, on islands of 1, 2, 3 and 5 | nothing lost |
| seeds 1,000,000 to 1,001,499, in which every island switches and faults aim at each step | all pass: 50,434 faults, 114,856 updates, 153,462 tickets |
| `SwitchKillsIT -Dswitch.kills=all`, on both real programs: the leader, each follower and all three are killed at each of seven steps, with tickets open | all 28 pass: no update or ticket lost, and the replica has every serial |
| `checks/history run --seed 11 --upgrade` from 0.4.0, with `--faults 4 --rate 1000 --slow 4 --names 5000 --no-timed` | no promise broken in 431,591 answers, 37,672 saved updates and 15,056 tickets. The two switches without a kill refused lookups for 3.5 and 3.6 s |

That run had the whole lab on four cores of a loaded machine. It missed three time targets, in two refills and in no switch.
The checker's P7 now allows one more request for each name that had missed before the switch, since the converter asks for all of them again. It counted 26,919 requests for 15,024 names.

## What it costs

`bench/upgrade --cores 1 --rate 5000`, with 2 million names, on a loaded machine. These are seconds, from one gateway's log.

| open tickets | trial conversion | final checkpoint and digest | conversion | until the new program has opened its state | updates wait | lookups refused |
|---|---|---|---|---|---|---|
| 400 | 6.2 | 0.3 | 3.6 | 1.8 | 8.1 | 2.4 |
| 1.07 million | 5.2 | 4.0 | 5.4 | 2.8 | 15.7 | 2.8 |

The updates came by HTTP, whose server starts last, 2 to 3 s after the state is open. The digest grows with the tickets, so ten million would take some 40 s on such a core; that is an estimate.
The conversion could run beside the digest, and count only once a majority agrees. That would save a quarter of the wait, once in an island's life, and was not built.

A member that is still converting 30 s after the others refuses lookups until it is done. An island of one refuses them for as long as the new program takes to start.
