# Checks of version 0.7

## How the mends were checked

Each group of mends was read and tried on real processes by an independent check, and the late commits by one more reading. Most checks found a fault that the mends had caused. The entries of each design have them.
The worst was a mend of a mend. After a stall, `update FILE` opened its file again by path, so a file that had been replaced lost transactions in silence. It came in a5b42dc5 and went in 0e360db7.

## Fresh seeds

The simulation used to leave the moving zone out of its check of skipped serials. It now judges that zone, and most of what the seeds found was there.

| commit | seeds | failed | of what kind |
|---|---|---|---|
| d3ed37b6 | 1,200 from 8000000 | 11 | three skips in moves, an older serial after a restore, two stalled moves, three lasting `wrong-clock` alarms, one under a daily cap, one on a link slower than its plan |
| 2c1e5080 | 2,000 from 8100000 | 4 | a skip in a move, a giver that could be removed too soon, a staged reply that outlived its zone, one on a link slower than its plan |
| 35c3a8b9 | 1,500 from 8200000 | 3 | none lost data or answered wrongly |

The skips, the older serial, the stalled moves, the alarms and the staged reply were mended. The last three seeds did not finish in time, and were not traced to the end.
In 8200154 a ticket, and in 8200979 a replica, waited while a link was over 90% full. In 8200243 a replica stayed stale under a daily cap.
Several other seeds have failed under caps since these mends, and whether that is more often than in 0.6 has not been measured.

The last row is 1,500 seeds, and each of the two before it found a loss in a move. So it does not show that none is left.

### After the features

Hubs that answer, related names, two links, carried files and checkpoints by change then came within an hour, each tried on a few dozen seeds. Large campaigns showed what those had missed.

| commit | seeds | failed | of what kind |
|---|---|---|---|
| c257fcb5 | 2,500 from 20000000 | 40 | 20 from stories that dropped a contact's link, 11 from a second link that never came back, a hub's crash, and slow or full links |
| 025ccebb | about 1,600 from 20100000 | 40 | the first two kinds again, 9 from a check of staleness that knew no carried files, a skip in a move, a moving zone that was refused, and zones that stayed stale |
| ffee0820 | over 2,000 from 20200000 | 12 of those | below |

The link, the crash and the skip of 20100033 were mended. So was [the refusal of 20101443](bugs/reply-overtakes-two-lists.md).

| seeds at ffee0820 | what failed |
|---|---|
| 20201250 | a subscriber skipped serials in a move. [Its cause](late-and-long-papers.md#a-tail-that-was-given-up-too-soon) was that of dc03e502 |
| 20200563, 20200948, 20202024 | a move did not finish in time. These were not traced, but [two like them were](late-and-long-papers.md#papers-that-never-come) |
| 20201042, 20201467, 20201568, 20202054 | a replica did not catch up in time, some under a daily cap; untraced |
| 20201494, 20201502 | a shared name was not sent in time; untraced |
| 20200943 | the check of related names, whose count at a hub was mended for a like seed |
| 20200195 | the simulation's last comparison read a file that it had damaged, and that the gateway had not read yet |

That is three times the share of failures at 35c3a8b9. The simulation draws more, but the new code is not ruled out.

### While those were mended

Late and long papers were drawn from the third row on. Each campaign ran on the newest commit of its hour, so none counts towards a later one.

| commit | seeds | failed | of what kind |
|---|---|---|---|
| 6dca467d | 900 from 20300600 | 6 | three under caps, a shared name, a move that never finished, a fault of the check |
| a4a3c790 | 1,000 from 30000000 | 0 | |
| 9475959d | 2,000 from 30100000 | 9 | **a skip in a move**, five moves that never finished, three stalls |
| 3fe26b09 | 1,500 from 30200000 | 4 | two on slow modems, a fault of the check, one of the drawn operator |
| 0df4812a | 1,500 from 30300000 | 3 | **an override stored as an outside address**, a related name that was left out, a repeated request |
| 2247e855 | 1,500 from 30400000 | 5 | two on full links, a repeated request, a hub that was joined too often, a replica withheld at a serial half the circle on |

The two in bold were mended, as was a false denial under `primary-behind` that fixed seed 132 showed once the stories had shifted. A thousand clean seeds meant little: the next two thousand had a skip.
The first few hundred from 30500000, at 5c5f8c0e, had four failures that are not traced: 30500070, 30500124, 30500200 and 30500304. Three did not finish in time, and one joined a hub too often.

### Silent for good

In seed 30101135 at 9475959d an island never went round a hub with a full disk, because it took both of its own links for silent. The guess was two reports that were applied in the wrong order, and a periodic check of them was written and thrown away. The cause was a sorted copy of the silent neighbours, which outlived the list when a gateway stopped leading. `SilentHubTest` has it.

### A file that the check read first

The last comparison of stores reads every value, and so can be the first to read one that the simulation damaged. Skipping that gateway would have hidden a damage that is never mended. The gateway must now mend it, converge again and pass the whole comparison, and no more damage may be found than was done. Seed 20200195 passes so at ffee0820.

## The scripts

At 8f0ecb7b, on a machine at a load of 85, 536 of 544 scripts of mended bugs passed.

| scripts | cause |
|---|---|
| three | a program was not installed. They pass with it |
| two of a followed zone's move | an older race, which carried replicas ended. They pass at 35c3a8b9 |
| `retry_storm`, `returning_gateway_chases_updates_for_ever` | they judge times, and the cores were busy |
| `site_added_while_joins_are_awaited_ousts_another` | its set-up did not see a new site's name, before any restore. A longer wait was tried, and it failed so again on busy cores. The cause is not known |

At 35c3a8b9 the 112 scripts about moves, hubs and this version's mends ran again. All passed but that last one.
At 74f1fee5, which has the same product, all 220 scripts of `checks/mended` passed, that one too.

At 3fe26b09, on busy cores, 251 of 255 passed. `floating_addresses_stay_spread` and `miss_flood_refuses_local_lookups` judge times. `damaged_blob_file_enters_checkpoints` met a checkpoint too soon, and `rollback_behind_a_hub` needed a set-up in which the hub is not asked.

## Checks that became looser

| check | how | why |
|---|---|---|
| `StoredLabIT`, for the data of 0.5 | accepts three to six requests, in place of three | messages that 0.5 wrote are not read, and are asked for again |
| `ForkedZones` | does not judge a version that it never saw at the origin | it now compares a replica with its origin in later epochs |
| `ZoneModel`, `SideZones` | accept a bounded leap, and supersede after a refused `zone add` | a returning zone and a new origin now leap |
| `move_keeps_history_for_bystanders`; `--old-ship` of another script | lost their island at 0.5 | such an island is now a blackout |
| `ZoneModel.catchUp` | lets a serial make up for five minutes more after a lone gateway's restore | it logs the time that seldom, and seed 34120207 restored one just before it did |
| `Requests` | after a change of source, lets each held name be asked for once more, at the last turn | under a cap, the pass over the held names can come days later, and find one that the new source has sent meanwhile (30300417 at 0df4812a) |
| `RealLinkTest`, in an expected failure | sends 30 messages, in place of 36 | at 36 it sat on its limit, and passed by chance |
| `CarriedReplicaTest`, which is new | one case expects an alarm and `refill`, where it first expected no order | a subscriber with a gap now waits for a giver that is off, and does not skip |
| `LargeZoneFilesTest` | allows more files | a large zone is saved by ranges and changes |
| `SearchListsTest`, in one case | the wildcard is back within 60 s, in place of 5 | it is withheld for as many tries as the shorter name failed |
| `overload_makes_every_ticket_late` | finds the capacity from two addresses | refusals had counted as capacity. A lower capacity makes it easier |
| `late_member_is_no_spare` | has an easier control | a new folder now waits for every member |
| `Mailing`, `Requests` | allow a hub the names that it follows, and a request in each term | hubs answer. Both are [strict again](hubs-answer.md#two-checks-made-strict) |
| `UnknownSitesTest`, in one case | no longer publishes without `--no-wait` | a restored headquarters awaits every site |
