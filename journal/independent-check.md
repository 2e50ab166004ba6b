# The independent check

## Version 0.3.0

Real clients were recorded while nodes failed, and `checks/history` judged each record against [the promises](../docs/design/promises.md).
No judged run showed a wrong answer, an older serial, or a lost update or ticket. **P5 and the 50 ms target for silence were missed in every run.**
The runs were much smaller than those of 0.2.0: all processes and clients shared six cores of one machine, so the times say little.

| | D | E | F | G |
|---|---|---|---|---|
| commit | a495d23 | 4fcf6c4 | 4fcf6c4 | 4fcf6c4 |
| seed, and options | 301, `--upgrade --wide` | 304, `--wide` | 306, `--upgrade` | 307, `--wide` |
| `--rate`; `--slow`; `--names` | 6,000; 1; 50,000 | 2,000; 10; 2,000 | 2,000; 10; 2,000 | 1,000; 10; 2,000 |
| island upgraded node by node from 9793e0a | Tharsis | | Earth | |
| faults, and seconds of load | 48, of which 27 came in 1,122 | 19 in 296 | 29 in 396 | 20 in 330 |
| upgrades; changes of members | 6; 10 | 0; 10 | 6; 0 | 0; 10 |
| kills of a gateway; of an island; of the relay | 8; 2; 3 | 1; 1; 1 | 8; 1; 2 | 1; 1; 1 |
| empty folders; older ones; forgetful majorities | 6; 2; 2 | 1; 1; 1 | 5; 1; 1 | 1; 1; 1 |
| pauses; link outages | 5; 4 | 2; 1 | 2; 3 | 3; 1 |
| DNS lookups, in millions | 9.3 | 0.71 | 0.87 | 0.44 |
| of those, refused or unanswered, stopped spares included | 35% | 43% | 3% | 39% |
| updates saved; tickets | 180,337; 84,294 | 21,701; 5,782 | 13,852; 9,330 | 21,691; 5,220 |
| P1 to P4, and P6 to P8 | kept | kept | kept | kept |
| the run covered every gateway | **no** | yes | yes | yes |
| P5: late share of the worst 10 s (target 1%) | **24%** | **2.4%** | **27%** | **13%** |
| silence in ms (target 50): median, worst | 69, **91** | 39, **190** | 12, **224** | 42, **53** |
| stop of updates in s (target 1): median, worst | 0.38, **1.3** | 0.44, 0.53 | 0.43, 0.80 | 0.47, 0.69 |

D overloaded its cores, so its clients were stopped by hand, and its last 21 faults struck an idle lab.
The checker failed it for coverage, since one new gateway had not answered by then. Three more runs were stopped unjudged, after 3, 6 and 2 changes of members, because
runs side by side starved each other. One of them had G's seed and options.

The logs of all seven runs were searched. None has `astray`, `members-differ`, `entry-failed`, an error or a stack trace, and each kind of alarm in them has a cause among the faults.

### Findings

1. **Mended: one change was not kept to format 3.** Reading nine late commits again showed that 8c66576 made a miss in a restored resolver's zone send a request in formats 1 and 2 too.
   A member at 0.2 sends none, so members of one island could have differed. No run could have met it, since none has a resolver or a restore. `OutsideTest` pins 8d38155's cure.
2. **A gateway that returns or joins can refuse for long when the cores are full.** In D gateways of both versions took up to 39 s after a restart, and a new member took 102 s, until 6 s after the load
   had stopped. In E, with a lighter load, a restarted gateway took at most 6 s. The likely cause is that a cold process applies the log no faster than it grows; that was not measured.
3. **A kill during `member replace` can stop an island of three.** The old member is removed first, so two are left for a moment, and the loss of either leaves no majority until it is back.
   The order then fails after 30 s, and can be given again. To replace a gateway that still runs, `member add` and then `member remove` keep a spare throughout.
4. The change to the checker in e5eecfb leaves it as strict. It touches only how forged records are judged, and each forgery must still be caught.

### What was not checked

- The checker takes P7 from the island's own total unless `--probe` is given, and no run had that. It judges P8's "never refused" by counts. It does not read logs or alarms, nor see that an upgrade ends in format 3. D's and F's did.
- It has no moves, hiding, catalogs, resolvers, followed primaries, hubs, restores, salvage, key rotation, access rules, floods or damaged files. So most of what this version mends rests on the simulation and the tests.
- No run had a power cut, a partition, a full or slow disk, a clock step, a huge transaction or `--doctor`.
- 2012dbd and 2cf9455 came after the last run. The miss path of 4fcf6c4 was recorded only at light load. Nothing shows how often the members compared their states, only that no comparison raised an alarm.

## Version 0.2.0

Real clients were recorded while nodes failed, and `checks/history` judged each record against [the promises](../docs/design/promises.md).
No run showed a wrong answer, an older serial, or a lost update or ticket. **P5 and the time targets were missed in every run,** and the first
two runs broke rules of the checker. About one seed of the simulation in 6,000 fails.

### Method

The workload is `prepare --names 200000 --wide`: 20,000 UDP lookups a second, TCP and HTTP lookups, updates by HTTP and RFC 2136, transfers,
tickets, unusual records, and a hot wildcard with up to 200,000 held names. Each lab was founded on 276fc31 and upgraded under load.

- **Run A** had one machine, with a load of 70 on 16 cores, so its times say little. Each host had an ext4 image, which a power cut shut down
  with no flush. nftables dropped packets, `fsfreeze` stalled disks, and libfaketime stepped clocks. An earlier local run was stopped unjudged,
  after 24 faults, because the two starved each other.
- **Runs B and C** had nine virtual EPYC machines, with two cores for each gateway and an MTU of 60,000. A power cut dropped unsynced writes. A slow
  disk did 50 operations a second, and a lossy node lost 5% of what it sent. Clocks went an hour back and 400 days ahead.
- In C the gateways' machines were 75 to 91% busy, including 3 to 11% of stolen time. A bare UDP echo, from the clients to the emulator's machine, had a p50
  of 3 ms and a p99 of 8 ms. A fault came every 5 s, often before the last node was back.

### Figures

| | A | B | C |
|---|---|---|---|
| commit | cdc27a6 | 52af009 | 3ffb5d8 |
| faults, and seconds | 114 in 1,239 | 20 in 207 | 99 in 522 |
| power cuts of one host; of an island | 33; 7 | 3; 1 | 24; 2 |
| pauses; partitions; lossy networks | 18; 18; 6 | 1; 1; 1 | 30; 11; 9 |
| empty; slow; full disks | 6; 6; 6 | 1; 1; 1 | 4; 5; 2 |
| upgrades; clock steps; link outages; member changes | 8; 3; 2; 1 | 7; 2; 1; 0 | 7; 3; 1; 1 |
| lookups, in millions | 31 | 5.2 | 12.9 |
| of those, refused or unanswered, struck nodes included | 9% | 12% | 21% |
| updates saved; tickets | 358,348; 333,943 | 54,999; 97,339 | 86,176; 199,612 |
| rules broken | **3** | **1** | 0 |
| late share of the worst 10 s (target 1%) | **5.4%** | **3.9%** | **33%** |
| silence in ms (target 50): median, worst | 35, **94** | 34, **81** | 31, **73** |
| faults over that target | **20 of 96** | **3 of 14** | **5 of 68** |
| stop of updates in s (target 1): median, worst | 0.39, **4.6** | 0.44, **16.7** | 0.47, **5.4** |
| faults that stopped updates or tickets for longer | **3 of 96** | **4 of 14** | **18 of 68** |
| restore after the recording: copies and tickets compared | 1,001,858, right | not run | 598,865, right |

In C a gateway of Tharsis answered **3.7 to 15.5 s** after a power cut, and the whole island after **8.9 s**, against targets of 5 s. Earth's took 2.4 to 7.2 s.
C's worst window came while Tharsis's gateways lost power in turn, one every 10 s, so that a return could overlap the next cut.

### Findings, none of them mended

1. **A hot wildcard holds up other partial replicas.** In A, `archive.` aged in step with the wildcard's zone, to 104 s, which broke the 30 s rule. In C both were
   **4 min 18 s** old, with up to 103,000 tickets open, while whole replicas were 1 s old. They caught up within 135 s of the load's end. C passed that rule only
   because it discounts time in faults. The answers were right, and marked stale.
2. **A follower can stay behind with no alarm.** In B one saved no update for 44 s after a partition of 2 s, and its clients timed out. Its lookups were answered, and its peers
   raised no alarm about it. It had slowed before the partition, on a saturated machine. This is B's 16.7 s, and may be some of C's stops.
3. **A node with a full disk refused to show a ticket,** once in B, with 507. The checker calls that a lost ticket, but it was in its inbox at the end. The read needs a proposal, which `ClusterNode` refuses.
4. **P7's bound was passed in A:** 344,659 requests for 333,617 names, against 338,754. The 11,000 extra came in one burst, about 50 s after Tharsis's upgrade, while Earth ran 0.1: as many as it
   then held. The promise's exception covers that, but the checker allows it only for names missed before the upgrade. The bound is unchanged. B and C upgraded Earth sooner.
5. In A, 20 signed updates got NOTAUTH up to 0.45 s after a clock step's listed end. libfaketime's cache is the likely cause, and not the gateway.

### The simulation

| commit | seeds | failed | with large names or a hot wildcard | others |
|---|---|---|---|---|
| 3ffb5d8 | 100,000, from 1,000,000 | **17** | 13 | 1036095 and 1051196 (P6), 1038975 (P4), 1056581 (keys never agree) |
| a000221 | 66,000 in batches that ended, of 100,000 from 1,100,000 | **10**, and **6** in batches that were cut short | 13 of the 16 | 1181344 (P6), 1116576 (P4), 1109112 (keys never agree) |

One of the first row's, 1002580 (P1), was a race in the check, and a000221 mends another, 1001780 (P5). The rest are things that did not happen in time: a replica
behind, a ticket unanswered, an alarm not cleared. Four of those with large names or a wildcard were slow on thin links, and ended after 110 to 209 s with the limit lifted.
**The seven in the last column have not been explained,** and may be true stalls.

### Tests that changed in this version

- As strict as before, or replaced with their mechanism: `PeerSecretsIT`, `TurnsTest`, `PaceTest`, `CrewTest`, `SharedPortTest`, `OutsideTest`, the simulation's `Requests`, and the excuse for
  NOTAUTH. `Convergence` compares a zone with the model at the zone's own head, after all nodes have reached the model's.
- The simulation's `Reply` took any failure with an NS record for a referral. It now takes only SERVFAIL. The history checker still takes both that and 0.1's NOERROR.
- Limits on link bytes leave out spare repair, so they no longer bound all that is sent. `CutTest` bounds the spare bytes.
- P7's allowance at an upgrade is a total, so it could hide repeated requests of other names.
- New before any run was judged: while a listed disk is full, and for 3 s more, an update or a miss may get a 507 that names the disk. The update must change nothing.

### Left out

- The customer's size: zones had a tenth of its names, and the drains followed outages of 16 to 45 s, not 3 million edits.
- a000221, which changes five lines of the fence, came after run C. Only the simulation ran on it.
- Forged records: `--doctor` needs a clean record, and had not ended on C's in time.
- Older disks, five gateways, hubs, key rotation, followed primaries, signed zones, search lists and floating addresses.
- C's member change took 76 s, because the first `member add` was given a host's name, which it refuses.
