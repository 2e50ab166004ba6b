# Each promise at 3e9692a1

An independent check listed what the requirements and the manual of 0.7 promise. It recorded real clients on three islands and a relay while nodes failed under load, and judged [the record](../checks/record/README.md) against each promise.
**No run showed a wrong answer, an older serial, or a lost update or ticket.** The runs showed two milder bugs that were not known, [a third that could not be repeated](#held-names-missed-after-an-outage), and two faults of the recorder and its judge. Much of the manual is [beyond what a record reaches](#what-no-record-checks).

## The runs

Each ran once, on a fresh seed. Up to three labs shared eight cores of a 32-core machine whose load was 48 to 86, so only `timed` has a verdict on times. It had twelve idle cores.
`size` and `timed` peak at 20,000 lookups a second at Mars, `rich` runs at 600, and the others were given `--rate 2000`.

| plan and seed | faults | orders | answers compared | updates saved | tickets | rules broken |
|---|---|---|---|---|---|---|
| `size` 7301 | 122 | 0 | 7,558,942 | 55,606 | 14,350 | 0 |
| `all` 7302 | 15 | 39 | 223,512 | 5,727 | 6,465 | 0 |
| `rich` 7303 | 30 | 101 | 136,061 | 1,844 | 5,306 | 0 |
| `restore` 7304 | 2 | 4 | 163,367 | 2,472 | 10,720 | 0 |
| `machines` 7305 | 18 | 0 | 190,387 | 3,873 | 3,564 | 0 |
| `timed` 7307 | 7 | 0 | 1,088,272 | 8,274 | 6,870 | **1**, [by the judge's error](#a-silence-that-was-none) |
| `crashes --confirms 0` 7308, to count requests | 17 | 0 | 217,380 | 5,779 | 3,405 | 0 |
| in all | 211 | 144 | 9,577,921 | 83,575 | 50,680 | |

Three more runs of `rich` on this commit **reached no verdict**, and are not in the counts below. None had a wrong answer or an older serial.

| seed | what it had | answers | why it has no verdict |
|---|---|---|---|
| 7306 | moves and restores too, for 200 s | 182,887 | It [never settled](#a-record-that-never-settled), and was stopped. |
| 7306 again | the same, with the recorder mended | 106,483 | It shared its cores with other checks, at a load of over 100. No hub was asked, gateways or orders were stuck for a minute seven times, and [eight held names missed](#held-names-missed-after-an-outage). |
| 7309 | one restore that outlasted the load, to try that mend | 53,003 | The hub's only turn fell in its own restore. No other rule broke. |

These ran on the two commits before, while a find could still be mended:

| commit | runs | answers | rules broken |
|---|---|---|---|
| 4e555b16 | `rich` 7101, `all` 7102, `restore` 7103, `machines` 7104, `size` 7108; `rich` 7105 with moves, restores and a long cut; 7106 and 7107 for the forgers | 8,537,716 | 0 |
| 66cdebb3 | `size` 7201, `all` 7202, `rich` 7203, `restore` 7204, `machines` 7205; `rich` 7206 with moves and a restore | 7,743,985 | **1**, in `size`: [a false alarm](#two-outages-pass-for-loss) |

## The promises

The ids are those that the judges print. [An earlier file](promises-checked.md) explains their letters.

### The requirements, and P1 to P8

| promise | what checked it | verdict |
|---|---|---|
| Every answer states its zone and serial, and equals that one serial (P1, B10, B11) | 9.6 million answers by UDP, AF_XDP, TCP, TLS, HTTPS, HTTP, ticket and inbox, and 42,377 transfers, against a model | kept. Another 11,236 had a serial that no transfer gave, all but five in `restore`, and were not compared |
| No crash shows half a transaction (B9) | the same, with large transactions, and five backlogs under kills and power cuts | kept |
| Never an older serial (P2, B12) | 139,011 serials in real time, across gateways, protocols, moves and a restore | kept |
| An acknowledged update is saved and applies once, and a refused one changes nothing (P3, B13) | 83,661 steps replayed against what was sent; in `rich`, every version | kept. The judge excused [nine in `all`](#a-moved-zone-reaches-a-secondary-whole) |
| Every subscriber applies every serial, in order (P4, B4, B5, B14) | 180,671 steps of IXFR at three islands, and agreement at the end | kept. The judges accept a whole zone after an order about it |
| 3 million edits drain into 2 million names (B7) | `size`: 31,640 transactions of 100 edits, each against its digest, at 2 Mbit/s with 5% loss | kept, at 1.5 light seconds; not timed |
| Local names resolve within 50 ms at p99, at 20,000 a second (P5, B2, B15) | `timed`: one core a gateway, and seven faults | kept after the first 10 s, with 0.00% late. **In those 10 s, 11% were late,** all in the first second, which is a known issue. No timed run had a cut link |
| A miss gets a ticket at once (B6) | every miss | kept, but for **3,831 misses that got SERVFAIL** in the first 2 s of `timed`, which is that known issue. In `rich`, 200 tickets of a flood took over 1.5 s on busy cores |
| A ticket is never lost, and is answered once, in its requester's inbox, with no gap (P6, B16, B17) | 50,680 tickets, each followed to the final reading of its inbox | kept, but for those that a restore's backup lacked. Fourteen answers read `incomplete`, as the manual allows |
| One request a name (P7, B8, B18) | `crashes`: 2,161 requests for 2,563 names, through changes of leader | kept, by the product's own count; bundles were not counted |
| Old answers are marked, never refused (P8, B19) | 2.8 million stale answers, and each fresh one against the time at which its serial was replaced | kept, with a bound of 12 s. Three held denials missed behind a `hide`, as P8 allows |
| A held name stays held and current (B1, T6) | each miss against earlier answers, and names read back at the end | kept in the seven runs, and **broken** [in a starved one](#held-names-missed-after-an-outage). The known miss during a subscription's first copy did not show |

### New in 0.7

| promise | what checked it | verdict |
|---|---|---|
| A hub answers a miss from what it holds, while the origin is cut off | `rich`: 3 such misses, and 14 in the earlier runs. All that Luna fetched from Mars through Earth is among the answers compared | kept. The hub was an authority, so `ask_hubs` was not used |
| A miss of a mail domain brings its related names | `rich`: 11 domains of five names each, and 77 in the earlier runs | kept. The judge allows 45 s, and does not count round trips |
| A limited key or token changes only its names and types, and one forbidden edit refuses the whole update | `rich`: 162 updates were saved. Of 397 forbidden ones, 169 got REFUSED, 173 got 403, and 55 met a fault and got no reply | kept: none changed the zone |

### Failures, recovery and orders

| promise | what checked it | verdict |
|---|---|---|
| With one node dead or paused, the others are never silent for over 50 ms | `timed`: two kills and two pauses, three of them of the leader | kept: 11 to 16 ms. The two survivors are timed together |
| Updates and tickets then resume within 1 s | the same, and three partitions | kept: 65 to 513 ms |
| A gateway with no majority refuses | 415 calls to one that was cut off | kept; not timed |
| A gateway that has a majority answers | refusals while no fault struck | **4,514 refusals,** of which 3,861 were in `timed`, nearly all at its start. It is a known issue |
| An empty or old folder cannot outvote a saved write; members change under load | 6 empty and 9 old disks, and 7 changes of members | kept, on three members |
| An island recovers from a power cut unaided | 11 cuts of one gateway, and 7 of all | kept |
| A full or slow disk, a wrong clock or a planned stop loses nothing | 16 full disks, 17 slow ones, 13 clock steps and 12 stops | kept. What is refused meanwhile, and why, is not judged |
| A relay may be killed or lose its store, and a link may be cut or lossy | 11 faults of the relay, and 12 cuts | all arrived. The round trips that it cost were not counted |
| A backup holds all that was saved before it; a restore raises serials, repeats no ticket and serves nothing until `resume`; replicas wait for `adopt` | one restore of Earth, with seven zones; eight in the earlier runs | kept |
| A moving zone is never denied, and only its holder takes updates | 4 moves, some called off | kept |
| IXFR from a serial in the history gives every serial since | the same | **broken** [after a move](#a-moved-zone-reaches-a-secondary-whole) |
| A hidden or local zone stays at home | 12 hidings, and 7,699 answers from local zones | kept |
| Subscriptions, refills, drops, preloads, loads, removals, overrides and key rotations take effect, and lose nothing | the orders in `all` and `rich` | kept; only forced loads |
| Delegations, DNAME, wildcards and DNSSEC proofs are right | `rich`: 16,346 answers with proofs, 15,154 referrals and 2,287 with a DNAME | kept; no validator ran |
| No alarm of damage is false, and each alarm clears | the status, throughout and at the end | kept here, and **broken** [at 66cdebb3](#two-outages-pass-for-loss), by code that has not changed |

### What no record checks

Other tests, scripts and benchmarks cover these. This check says nothing of them.

- **Size and time:** light times of minutes, a plan of daily contacts, 30,000 hosts, 1,000 machines, expiry after days, and the figures of the performance page.
- **Links:** daily caps, two links to a neighbour, files on a drive, stations, TCP, ION, finding a rate or a packet size, going round a silent hub, and spare copies.
- **Other software:** primaries, catalogs, NOTIFY, outside names and their sharing, the AD flag, floating addresses, the guard against search lists, dnstap, and the Debian package.
- **Recovery:** salvage, `skip`, rebuilding, damaged files, rollbacks of all disks, an inbox's `epoch`, upgrades, islands of five, and fleets.
- **Clients:** stamps, delayed updates, `wait_for_reply_s`, `expected_at`, and a load's base.
- **Access and limits:** all but limited keys and whose inbox a ticket reaches; also the dashboard, the metrics, and whether each alarm is raised when it should be.

## What the runs found

### A moved zone reaches a secondary whole

The first judge excuses an acknowledged update near a move or a removal, if no IXFR gave its step. That could hide a loss, so the excused ones were traced in all three runs of `all`.
Six were of a zone that the operator exports, removes and adds again: four were in the zone that came back or had been overwritten, and two were acknowledged while the export ran. The other 22 followed a move, and replaying them on the version before gave exactly the next version that was read. So none was lost without an order.

Their steps were unread because the new island answers an IXFR from the serial at which the zone moved with the whole zone. We guessed that it had shown that serial as a subscriber, but the control without a subscription failed too.
`OwnSerials.begin` notes the old island's last serial as reused. The secondary gets the right records, and skips serials. `checks/known/moved_zone_reaches_secondary_whole.py` shows it.

### Two outages pass for loss

`size` 7201 ended with `peer-lossy` raised, 51 s after the second of two cuts of 6 and 7 s between the same gateways. The alarm cleared just after the judge's last look.
An outage counts as one gap in the replies to pings, but a verdict needs only 50 replies, and two gaps are then 4%. `FailoverTest.twoOutagesAreNotTakenForALossyPath` is expected to fail.

### Held names missed after an outage

In the repeat of `rich` 7306, Earth removed two zones and added them again. Luna's feed had stalled since the start, and Luna fetched names of the new zones meanwhile.
The feed caught up 87 s after the removal, and the names of just those two zones then missed for 4 s. The judge allows a removal 60 s to arrive.

The likely cause is that the late news of the removal dropped the newer names. **That is not proven, and no test shows it.** Two unit tests delayed the feed behind the replies, with and without a subscription, and in both the name stayed.
That run's seven stuck gateways and orders were not traced either. The one order timed out in its TLS handshake, as [before](promises-at-072ddfd9.md#broken-rules) on starved cores.

## Changes to the check

Another independent check read each of these.

### A silence that was none

`timed` broke the rule of 50 ms, with 52 ms after the kill of the leader. But the survivors gave 1,044 answers within that gap.
The judge took only the answers to lookups that were sent before the gateway was started again, and the last of them, for another island's name, took 63 ms.

**The rule was changed after it had failed.** It now takes every answer that came, from the last before the fault to the first after it. The same record then gives 14 ms for that kill, and the same figures for the six other faults. The run was not repeated.

### A record that never settled

In `rich` 7306, Earth's restore ended after the load did. Its signed zones were rewound, and no writer raised their serials again. So Mars and Luna withheld two of them under `older-serial`, as P2 requires.
Every name that stayed unanswered lay in those zones or led into them, and inboxes waited at such entries. The run was stopped while it read those inboxes.

Its 182,887 answers were right, and no serial went back. Four rules on agreement, alarms and inboxes broke, so it says nothing of its tickets. The writers now go on until they have passed the lost serials, as the runbook says, and in 7309 the islands then agreed.

### Hubs that were never asked

Two earlier runs of `rich` had passed though no hub answered a miss. A drawn order can make the hub drop the zone, which was mended before these runs, or make the outpost hold it whole. The operator now undoes that too.
A run has no verdict unless a hub's answer, related names, and saved and refused updates of a limited key all occur in it.

## Can the judges fail?

| forger | record | caught |
|---|---|---|
| `forge.py` | 7107 | 19 of 19 |
| the same, for a restore, a move and a drain | 7103, 7102, 7301 | 3 of 3 |
| the same, with 51 ms of silence at a kill and at the restart | 7307 | 2 of 2 |
| `rich_forge.py` | 7106 | 18 of 18, and then the new one of a hub that is never asked |
