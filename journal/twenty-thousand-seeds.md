# Twenty thousand fresh seeds

Seeds 5100000 to 5119999 ran on `5abc70d4`. **19,978 passed and 22 failed.** One failure was a loss, which `53dd9b87` mends. No limit, timing or workload was changed.
That mend acts only after a rollback, so the 2,400 seeds that end with one ran again on it. The mended seed passed, and the same five others failed.

## The failures

`checks/known/simulated_federations_fail.py` replays a seed of each open kind that has no Java test.

| kind | seeds | what is known |
|---|---|---|
| [`unproven-copy-is-dropped`](bugs/unproven-copy-is-dropped.md) | 5110799 | **A loss, fixed.** |
| `streams-stall-after-an-exile` | 5115000, 5119700 | After the year's cut, streams stay unacknowledged over idle links, through a week of hourly clock steps and 15 calm minutes. Alarms show it. Answers are stale or miss. **It may be a stall for good, and was not traced.** |
| `exile-outlasts-the-limit` | 5105700 | It converges 25 s after the clock steps end. `clock-step-leaves-a-hub` is a guess. |
| `restored-names-pass-for-a-fork` | 5105346 | A restored island has its fetched names compared. The origin cannot tell, and `Recovery.take` counts that as a fork, so the names age under a false `forked-history`. |
| `directories-differ-after-a-rollback` | 5104074 | After all disks of an island went back, and it was restored, the directories never agree. In 4002322 on `91ac45b1`, that island had signed two deeds of one suffix, and two islands kept each. Two other such seeds agreed on that deed, and were not traced. |
| `bad-letter-outlasts-a-rollback` | 5119747 | A reply cannot be parsed, and the alarm stays. The sender had gone back, so the reply is probably joined from fragments of both its branches. |
| `foreign-zone-outlasts-a-move` | 5106719 | The alarm stays after a move. Not traced. |
| `heavy-load-outlasts-the-limit` | 5105454, 5108280, 5110404, 5108719, 5119979 | Large names, a hot wildcard or backlogs, on links that are 45 to 90% full. Given more time, the first four pass, 0.5, 8, 39 and 337 s late. The fifth was not tried. |
| `fast-clock-delays-start` | 5117934 | A gateway refuses 2 s after its start, while clocks are wrong and a third member is down. It was sorted by its story alone. |
| `two-restores-in-an-instant` | 5109797, 5112748, 5114114, 5115153 | Two restores of one backup, at most 14 ms apart, give one serial, since a ceiling rises once in 100 ms. `KnownBugsTest` shows it. |
| `added-member-lacks-second-copies` | 5115442 | A member is added again while its disk is full, and its new checkpoint has no twins. A third member needs none, so the check may be wrong. Not traced. |
| `check-takes-a-load-for-an-update` | 5108972 | A load deleted a host that another load had brought, from an export of an earlier life. The check excuses that only for forced loads. |
| `check-ignores-the-local-zones-limit` | 5101860 | A local zone was removed and added after the backup, and went on from the covered zone's serial. The restore then gave an older one, as [the limits](../docs/reference/limits.md) say it can. |
| `check-reads-unnoticed-damage` | 5100045 | After damage to disks, the last comparison of stores reads a value that fails its checksum, before the gateway has read it. |

The last three are faults of the checks. They were left as they are, so that the count above is of unchanged checks.

## The campaigns before it

| commit | seeds | failed |
|---|---|---|
| `91ac45b1` | 4000000 to 4005999 | 13 |
| a working copy of `48202ddf` | about 3,000 from 4006000, stopped uncounted | 7 |
| `bf8ce37d` | 2,968 between 5000000 and 5019999, stopped | 8 |

The first found [a divergence](bugs/adoption-splits-members.md), [a wrong denial](bugs/last-seal-before-the-list.md) and [a needless refusal](bugs/fast-clock-delays-start.md), which are fixed. Two more failures were of the check below. The rest look like the kinds above.

In all four of its seeds that ran out of time under heavy load, the busiest link's modem carried only 40 to 58% of the planned rate. The share that a failure gives is of the plan, so "43% full" was a full link.
`RateFinder` also never goes below 1,200 bit/s, and one such modem carried 1,183. The seeds on `5abc70d4` were not examined for this.

## One check was changed

Seeds 880755, 4001412 and 4004367 failed P5 because a gateway with a full disk refused an own name while its island awaited `resume`. Such a name is a miss, and the limits say that a full disk refuses a miss.
The check now takes that refusal, within the same 50 ms, if the gateway can read and the simulation has filled its disk. An independent check judged it looser by that one outcome, and in line with the promises.

## What a seed costs

The profile of the Java code is flat: no method has 5%. But the zone tables ask for whole collections, which took about a fifth of the CPU and stopped every thread.
These are single runs of the same 100 seeds, side by side on a crowded machine.

| options | CPU, s | elapsed, s |
|---|---|---|
| as before | 621 | 389 |
| `DisableExplicitGC` and huge pages, which were kept | 539 | 316 |
| also compact headers and a larger code cache | 539 | 303 |

The 20,000 ran in four processes of eight threads, with those options and a loop that printed each seed's outcome. They took 49 minutes beside other work, and about 2.5 core-seconds each.
