# What each site costs its headquarters' disk

**The problem.** With [2,000 sites](fleet-at-size.md), a burst wrote 39 times what it did with 30, against a target of 3. The guess was that each site's progress through a shared message, going through the log, was the cause.

**It was mostly wrong.** In the simulation, with 200 sites and a burst of 4,000 edits, a site put 1.7 kB in the log and 13 kB in the effects. On real processes, with 72 sites, the three gateways wrote 5.8 MB of log, 11.6 MB of effects and history, and 11.3 MB of checkpoints.

| bytes a site, in that simulated burst | before | after |
|---|---|---|
| effects on disk | 12,932 | 1,239 |
| of the plain writes: flights | 2,247 | 387 |
| the lanes' tables of contents | 1,564 | 764 |
| deletions from the outbox | 421 | 34 |
| the streams' rows | 4,417 | 3,933 |
| the log: reports of progress | 505 | 239 |
| the log: the sites' acknowledgements | 945 | 965 |

The last two rows of "after" were taken before reports were gathered.

## What each change does

- **The store's writes in effects are compressed.** That is nearly all of the first row: the other changes take a third off the plain bytes. Filed values and the zones' changes are most of a drain, and are left alone. A checkpoint still falls due by the plain size, since that is what a start must redo.
- **A party with over 16 neighbours records a flight only after 3 s,** and reports releases every 2 s, or at 256. Most flights end sooner. A new leader sends the rest again, which costs a site at most 5 s of its link.
- **An acknowledgement no longer deletes outbox rows that never existed.** A shared body's fragments enter the outbox only when they are sent again.
- **A lull writes no checkpoint that would spare a start under 200 ms.** It had written 3.7 MB at each gateway to spare 50 ms.
- **The bulk lane's room is asked for only when it matters.** That was 6% of the state loop in a stream of updates to 600 sites.

| `fleet_cost_grows`, 72 sites against 12, one run each on four busy cores | limit | before | with all but the lull | with all |
|---|---|---|---|---|
| writes for 10 updates, MB at 72 | | 19.4, with a checkpoint | 3.7 | |
| writes for the burst | 3 | **5.99** | **4.99**, half of it one lull's checkpoint | 1.91 |
| writes for the returns | 6 | **7.12** | 3.83 | 5.25 |
| idle log entries | 3 | 2.29 | 2.50 | **3.04** |
| a site's wait for an update | 1.5 | **4.01** | **3.52** | **3.69** |

**So the script still fails here.** The last two rows seem to measure how short of CPU the 72 sites are, as before. The machine was saturated, and the last run also had the new checkpoints.
In a simulated day of 60 sites, the last miss after the leader's death took 2.38 s from 9.6 kbit/s up, against 2.34 before.

## Not built

| option | why not |
|---|---|
| Keep the streams' numbers and the cursors out of the log. | A new leader would give one number to two fragments, which a site takes for a rollback. Each site would have to open a new session after every election, just when misses wait. |
| Cancel a stretch's overwritten writes. | A hash of every key in every drain, for about a third of a fleet's weight. |
| A binary row for the streams. | After compression it saves under a fifth of the weight, and needs a second reader for good. |
| Plan a message for 128 sites at a time. | Slices would see different heads, and a burst's body would be stored for each. |

## What is left

A site still costs about 2.5 kB a burst, where the target leaves 3 kB for everything, checkpoints and each entry's pages included. That was not measured with 2,000 real sites.
Nor was an update's wait. The state loop's profile is flat, at about 130 µs for a site and a message: planning 19%, sending 15%, flushing 14%, acknowledgements 9% and progress 8%.
Planning visits every site in one task, so it is the next thing to cut for that wait.

## The independent check

It killed a headquarters of 18 sites four times, within 2.5 s of a burst and of misses. Every site got every serial and answer. It did not try a relay with many neighbours.

## The write-ahead file

With 32 cores for its 77 processes, the script's two rows for a site's wait and for idle entries passed with no change: 1.28 and 0.88. So on four cores they did measure how the sites starve.
One row still failed: 24 returns wrote 7.09 times what four did.

The store's write-ahead file held every row in plain, as often as it was written, and each checkpoint copies that file whole. At 72 sites that is up to 8 MB, which falls in whichever step is under way. The failing step had about 6 MB too many, which fits, but that run's files were not watched.
RocksDB now compresses that file with zstd. The next run gave 2.24 for that row and passed all eleven.

| option | verdict |
|---|---|
| Compress the file | Taken. A start's reserve counts it twice, since the table that a start makes of it is packed less tightly. |
| No write-ahead file, and a flush at each checkpoint | A later flush or compaction could enter the copy before its list of files is taken. |
| Link the file in place of a copy | It must be closed first, so each checkpoint would add a table. |
| Fewer entries for a return | The simulation shows about ten for each: silence ended, two for the directory, the site's packets and our acknowledgements. Joining them would save a quarter. |

A site's idle bytes were 1.36 and 1.44 times, against a limit of 1.5. The simulation gives both sizes 470 bytes a minute. The difference is about one heartbeat, which may or may not fall in the script's minute.

The script passed again once the streams' rows had lost their names, with 2.72 for the returns. It needs about a core for every three sites, so it is not among the checks that run on four.
