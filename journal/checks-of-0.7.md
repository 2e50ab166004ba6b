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
| a4a3c790, which a rebase has since replaced | 1,000 from 30000000 | 0 | |
| 9475959d | 2,000 from 30100000 | 9 | **a skip in a move**, five moves that never finished, three stalls |
| 3fe26b09 | 1,500 from 30200000 | 4 | two on slow modems, a fault of the check, one of the drawn operator |
| 0df4812a | 1,500 from 30300000 | 3 | **an override stored as an outside address**, a related name that was left out, a repeated request |
| 2247e855 | 1,500 from 30400000 | 5 | two on full links, a repeated request, a hub that was joined too often, a replica withheld at a serial half the circle on |
| 5c5f8c0e | 1,500 from 30500000 | 7 | [below](#the-last-campaigns) |

The two in bold were mended, as was a false denial under `primary-behind` that fixed seed 132 showed once the stories had shifted. A thousand clean seeds meant little: the next two thousand had a skip.

### The last campaigns

| commit | seeds | failed | of those, losses or wrong answers |
|---|---|---|---|
| 5c5f8c0e | 1,500 from 30500000 | 7 | **a skip in a move**, mended |
| 4e555b16 | about 3,500 from 40000000 | 7 | none |
| 66cdebb3 | 3,000 from 41000000, and part of a fourth thousand | 4 | **a skip in a move**, mended |
| 3e9692a1 | 10,000 from 42000000 | 17 | **a loss in a move**, mended |

That last mend, e1778ec0, is the only later change to the product, and [a campaign on it](#on-the-last-build) was cut short. Three of these four campaigns found a skip or a loss in a move, so they do not show that none is left.

A seed that ran out of time was played again with a longer limit, in a scratch copy of the check, to tell a slow run from one that is stuck for good. It still counts as failed. The limit is 100 s.

| seed at 5c5f8c0e | what failed | verdict |
|---|---|---|
| 30500070 | `misses-unanswered` stayed | slow: done after 102 s. A lossy link had 55% of its planned rate |
| 30500304 | a whole replica lacked a transaction of large names | slow: done after 121 s, and its next wait after 215 s. A link had 36% of its planned rate, and contacts shorter than its round trip, so its sender never found the rate |
| 30501354 | the same | slow: done after 134 s. The same kind of link, with 37% of its rate and 24% loss |
| 30500124 | a name missed for good after a move | [mended](bugs/long-papers-renumber-backwards.md) |
| 30501389 | **a subscriber skipped serials in a move** | [mended](bugs/tail-overtakes-the-holders-list.md) |
| 30500200 | an island rejoined its hub within an hour, three times in 440 days | [an open bug](#two-steps-in-one-round-trip), which costs requests |
| 30501220 | an own name was refused | a fault of the check. The name awaited `resume`, and a full disk had just stopped the gateway. The check allows that, but read it from a status that was up to 500 ms old. It now asks the gateway |

| seed at 4e555b16 | what failed | verdict |
|---|---|---|
| 40001446 | a hub did not answer while the origin was cut off | an open bug, which costs an hour. At times the plan's quickest way to the hub led through a relay and the origin. The hub seemed silent, so the outpost left it for the origin. It rejoined an hour later, and was answered in the cut. `SilentHubTest` has the case |
| 40001748 | a request could not be parsed | a fault of the check. After a rollback it stops reading requests off the links, but it still read carried files, and itself spliced two histories' pieces. It now stops reading both |
| 40002402 | an island rejoined its hub after 42 minutes | the wait of an hour runs from the island's agreed time, which moves every 10 s of real time. This seed's clock runs 200 times as fast, so the wait began 19 minutes early. At real speed it is 10 s short, and the manual promises no length. Allowing for that would weaken the check at high speeds, so it stays |
| 40002529 | a partial replica lacked large names | slow: done after 144 s. A link had 71% of its planned rate, 24% loss and small datagrams |
| 40002800 | a hub's reply dated its origin 2 s of real time too late | [no zone took that date](#a-date-that-no-zone-takes) |
| 40003109 | a checkpoint had no second copies | a known issue. A member that was being added fetched it from the leader while its disk was full |
| 40003238 | a move never finished | a fault of the drawn operator. After a `publish` ahead of the papers, it repeated a removal whose refusal says to export and force it. It now follows that advice, and every saved record arrives |

| seed at 66cdebb3 | what failed | verdict |
|---|---|---|
| 41000465 | an own name was refused | a fault of the check. The name was a miss after a restore, and the other of two voters had a full disk. The check [now allows that](#checks-that-became-looser) |
| 41001063 | a subscriber seemed to skip serials | a fault of the check. It took the next serial, with the same records, and only the count of transactions leapt. The check [now allows that](#checks-that-became-looser) |
| 41002563 | **a subscriber skipped serials in a move** | [mended](bugs/start-of-a-strand-taken-for-the-first-version.md) |
| 41002864 | a move never finished | an open bug, with an alarm. A relay heard a deed before its offer, and never judged it again. `DeedAheadOfItsOfferTest` has the case |

| seed at 3e9692a1 | what failed | verdict |
|---|---|---|
| 42000454 | `link-lossy` stayed | slow: done after 122 s. The alarm was true, as the link had 41% of its planned rate |
| 42001204 | a whole replica lacked large names | slow: done after 128 s. A link had half its planned rate, and contacts shorter than its round trip |
| 42001266 | a move never finished | an open bug, with an alarm. The long papers of an earlier stay replaced the later ones. `OddMovesTest` has the case |
| 42001635 | an answered ticket lost its number | [an open bug](#an-inboxs-numbers-are-not-fenced), which repeats answers |
| 42002129 | a ticket waited behind large names | slow: done after 211 s. The link was 92% full, with 22% loss |
| 42002279 | a whole replica lacked large names | **very slow, and not seen to end**. The first wait was done after 686 s, and the next had not ended after 2,100 s, or 35 hours of mission time. Fragments kept coming, about one a contact, under `link-lossy`. A relay's link had 36% of its planned rate, small datagrams, and contacts shorter than its round trip |
| 42003153 | a move never finished | an open bug, with an alarm, and no test. The giver was restored while its long papers were still queued, and the taker waits for them until the suffix is opened |
| 42003843 | a whole replica stayed behind under a daily cap | slow: done after 33 days, where 30 are allowed. The cap was 82 kB, with 22% loss |
| 42003964 | **saved records were lost in a move** | [mended](bugs/any-file-taken-without-papers.md) in e1778ec0 |
| 42003979 | a whole replica lacked large names | slow: done after 192 s. A link of 10 kbit/s had 18% loss, small datagrams, and contacts shorter than its round trip |
| 42004039 | `foreign-zone` stayed | a known false alarm, in a run of moves with restores. The move finished. Which reply raised it was not traced |
| 42006254 | `feed-stalled` stayed | slow: done after 103 s. A link had 34% of its planned rate |
| 42006672 | an island rejoined its hub after 43 minutes | as 40002402 |
| 42006867 | a whole replica stayed stale under a daily cap | slow: done after 34 days. The cap was 60 kB |
| 42007904 | `link-lossy` stayed | slow: done after 111 s. The alarm was true, as the link had 36% of its planned rate |
| 42007946 | a hub did not answer while the origin was cut off | as 40001446, and answered an hour later |
| 42009368 | an own name was refused | a fault of the check, which is not mended yet. The name was a miss after a restore, and the disk had been full for 27 ms, but the check looks at disks every 50 ms. The seed passes in a scratch copy that looks first |

The longer replays of 42000454 and 42001204 ran on 66cdebb3, where they fail in the same way.

### On the last build

A campaign of 5,000 from 44000000, at 2831b212, was stopped after about 3,000. Seven seeds had failed. [Their verdicts](moves-left-open.md#the-seven-seeds) came later.

| seed | what failed |
|---|---|
| 44002971 | **possibly a wrong answer:** luna had an address in a moving zone that the model lacks at that version |
| 44002748 | a `NullPointerException` |
| 44002497 | a name of a moved zone still missed at the end |
| 44002566 | an outside name was never forgotten |
| 44001943 | a whole replica stayed behind under a daily cap |
| 44002243, 44002773 | a checkpoint had no second copies |

### Two steps in one round trip

The guess for 30500200 was that the check should excuse a new plan or a clock fault. Neither was near. A year's exile passes in steps of 20 days, with 30 s between them, and a round trip to the hub took longer than that.
A feed waits for a silent hub in two halves, so that one step of the clocks cannot end the wait. Two can. The misses see through any number of steps, but they follow the feed's upstream, and take a change of it for a new plan. After that they do not wait the usual hour before they join again.
So the hub's next acknowledgement brought the island back within two minutes, and each change asked for every held name again. No answer was wrong. The check is right and stays, and `SilentHubTest` has the case as an expected failure. With one step that test passes.

### A date that no zone takes

In 40002800 a hub's clocks were 5 s of real time ahead for a while. That is within their tolerance, so the step back was not noticed, and a round trip from that spell stayed the hub's best bound on its origin's heartbeats. The first guess, that an exile's steps had made the bound too late, was wrong.
The hub's own zones were dated rightly, as a heartbeat is never believed past the time that it states. A reply gives the greatest of those ages. But a reply that vouches for no zone gives the bare bound, and the check read that.
The outpost held both zones whole, so no answer had that age, and a reply that first vouches for a zone brings a new one. The error is at most the tolerance, 30 s. Neither the product nor the check was changed.

### An inbox's numbers are not fenced

After a restore, an inbox's new answers get their numbers from a log entry that its first reader causes. That entry makes no view, so the fence does not wait for it. In 42001635 a follower showed a ticket as answered but unnumbered, after the leader had given it out as number 1.
It looked like a fault of the check, since no client sees that number on a ticket. But a reader who reads on at such a follower gets a 409, and then earlier answers again. None is lost. The code is the same in 0.6.

`RestoredInboxTest` has the case as an expected failure. 7d24ac37 mends it by making a view for those entries, and passes that test and the seed. It came after the last change to the product, so it is in the history but not in the tree.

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

[The last runs](scripts-of-0.7.md) have a file of their own.

## Checks that became looser

| check | how | why |
|---|---|---|
| `StoredLabIT`, for the data of 0.5 | accepts three to six requests, in place of three | messages that 0.5 wrote are not read, and are asked for again |
| `ForkedZones` | does not judge a version that it never saw at the origin | it now compares a replica with its origin in later epochs |
| `ZoneModel`, `SideZones` | accept a bounded leap, and supersede after a refused `zone add` | a returning zone and a new origin now leap |
| `move_keeps_history_for_bystanders`; `--old-ship` of another script | lost their island at 0.5 | such an island is now a blackout |
| `ZoneModel.catchUp` | lets a serial make up for five minutes more after a lone gateway's restore | it logs the time that seldom, and seed 34120207 restored one just before it did |
| `Requests` | after a change of source, lets each held name be asked for once more, at the last turn | under a cap, the pass over the held names can come days later, and find one that the new source has sent meanwhile (30300417 at 0df4812a) |
| `Availability` | lets a gateway refuse an own name that is a miss after a restore, if full disks at its peers leave no majority | a ticket needs a majority, and only the gateway's own disk had counted (41000465 at 66cdebb3) |
| `MovedSerials` | accepts a leap in the count of transactions, if the serial is the next one and the records are the same | a zone that is opened ahead of its papers is listed at a far count (41001063 at 66cdebb3) |
| `simulated_federations_fail` | has five new seeds in place of its three | two old ones were of slow links, as one new one is, and the third's check was mended |
| `RealLinkTest`, in an expected failure | sends 30 messages, in place of 36 | at 36 it sat on its limit, and passed by chance |
| `CarriedReplicaTest`, which is new | one case expects an alarm and `refill`, where it first expected no order | a subscriber with a gap now waits for a giver that is off, and does not skip |
| `LargeZoneFilesTest` | allows more files | a large zone is saved by ranges and changes |
| `SearchListsTest`, in one case | the wildcard is back within 60 s, in place of 5 | it is withheld for as many tries as the shorter name failed |
| `overload_makes_every_ticket_late` | finds the capacity from two addresses | refusals had counted as capacity. A lower capacity makes it easier. It is [strict again](scripts-of-0.7.md#the-capacity-for-tickets) |
| `late_member_is_no_spare` | has an easier control | a new folder now waits for every member |
| `Mailing`, `Requests` | allow a hub the names that it follows, and a request in each term | hubs answer. Both are [strict again](hubs-answer.md#two-checks-made-strict) |
| `UnknownSitesTest`, in one case | no longer publishes without `--no-wait` | a restored headquarters awaits every site |
