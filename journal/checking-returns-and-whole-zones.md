# Checking returns and whole zones

An independent check of a returning gateway's draft, a lone gateway's disk, deletions by place, the converter's new steps and restores.
It found no loss, wrong answer, older serial or divergence. Three checks had been weakened, and are stricter again.

## Records under faults

Each is `checks/known/record/run.py PLAN --rate 2000`, on four cores of a busy machine.

| plan | seed | commit | answers | saved updates | tickets | verdict |
|---|---|---|---|---|---|---|
| `all` | 90311 | `34a8c418` | 158,700 | 4,745 | 7,489 | no rule broken |
| `switch` | 90312 | `34a8c418` | 335,122 | 9,566 | 7,223 | **none**: the load ended 5 s before Earth had switched |
| `members` | 90313 | `34a8c418` | | | | **none**: a gateway was not healthy 60 s after the start |
| `restore` | 90314 | `34a8c418` | 172,655 | 5,596 | 10,019 | no rule broken |
| `switch --seconds 240` | 90312 | `c849734b` | 505,718 | 13,941 | 8,035 | no rule broken |
| `members` | 90313 | `c849734b` | 245,463 | 4,864 | 4,064 | no rule broken |
| `crashes --faults kill,killall,empty,old` | 90316 | `c849734b` | 198,702 | 5,226 | 3,855 | no rule broken |
| `all` | 90315 | `6829ac73` | 181,006 | 4,181 | 7,807 | no rule broken |

In the first `switch`, a trial conversion took 7 to 10 s, and a kill made two islands repeat theirs. It broke no other rule.
The first `members` shared its cores with a fleet of 350 sites, at a load average of several hundred. That is the likely cause, but a run that fails so early keeps no logs.

| [promise](../docs/design/promises.md) | in these records |
|---|---|
| P1, one complete serial | held. 3,869 answers in `restore`, and 317 elsewhere, were at a serial that no transfer gave, and were not compared |
| P2, never an older serial; P3, an acknowledged update is saved; P4, every serial in order | held |
| P5, 50 ms, and the times under Failures | not judged. Up to 72% of lookups were late in the worst 10 s, which on this machine shows nothing either way |
| P6, a ticket is answered once; P8, old answers are marked | held |
| P7, one request a name | not judged, since these plans confirm names |
| Failures and Recovery: old and empty disks, changes of members, restores, `resume`, moves | held |
| Access: a hidden zone stays hidden | held |
| Clocks, full disks, keys, salvage, other DNS servers, the other rules of access | not covered |

Gateways also refused up to 194 lookups each with no fault, which is a stated limit of P5.

## The code

| suspicion | verdict |
|---|---|
| A draft overwrites bytes that a reader has, or a checkpoint links a file that lacks them | No. Only a table that was never frozen is overwritten, and its shard forgets its file. `LargeZoneFilesTest` covers both. |
| A patch meets another entry than the one it was made from | No. Effects apply only at their exact position, and a replaced zone is written whole. |
| A gateway joins by the session of an earlier run | No, by reading. The nonce is drawn at each start, and only committed effects are taken. |
| Effects hide the ruling on a skipped entry, or `EffectLog.cut` loses something | No, by reading. A disputed stretch has no effects, and whatever is missing comes from the log. |
| A deletion's place is read in another version | No. Each part names its base's chain hash, and no name is in two parts. `PackedPartTest` covers the refusal. |
| A lone gateway trims a log that it needs, or cannot use a compressed copy | No. The spare checkpoint and every pin keep their part of the log. |
| The converter moves parts that the new codec cannot read | No. A zone of 180,000 records of seven types, encoded by 0.4.1, decodes to the same digest. So do both new encodings. |
| A held name is lost under its new key | No. `MovedRowsTest` finds every real row again. A review that holds an old key just ends, and the switch asks for every name anyway. |
| A restore skips an apex, or vouches for an unsound zone | No, by reading. Zones without a record are passed afterwards, and an unsound zone keeps its old digest. |

Two trials on real processes joined several of these. Each had six rounds on a zone of 300,000 records: a load of 90,000 edits, and then 600 small changes to large sets.
With three gateways, one was killed in the first 4 s of each load command, and came back by effects. A lone gateway was killed after each round, and three times every file of its checkpoints was damaged.
After each round, every gateway's export equalled the model, and there was no alarm.

## Changed checks

| check | verdict |
|---|---|
| `damaged_old_log_table_never_mends` | **It tested nothing**: the node never met the damage. The copy in `checks/mended` writes until it does, 45 MB here, and passes. `RealClusterTest.damageAmongOldLogEntriesIsLeftBehind` still met it in 5 of 5 runs. |
| `FleetTest`, the cost of a join | **Weakened after a failure.** Nothing bounded a site that keeps deposits, or what any site sends back. Both are checked again, with the old limits. Such a site is sent 2,403 bytes in a fleet of 12 and 2,409 in one of 200, so the failure hid no growth. Comparing with 12 sites is fair, since 3 have no excerpts. |
| The simulation's count of daily caps | **Weakened after failures.** A restore and a lost store are stated limits. But any step of any clock, even by a second, forgave a whole day. A step now forgives only its own length. |
| `Rationing` | **Two things were given up.** The check of caps ended when the new plan was ordered; each sender is now held until it has that plan. And no seed has to converge while caps bind; see below. |
| `FleetTest`, knowing a novice | Fair. Sites no longer hear of each other, and resolving the name is what a user needs. |
| `CleanHopTest` | Changed after a failure, and fair. The seven datagrams that it leaves out are the backlog's. All of the request's 6 and 20 still count. |
| `TableRaceTest` | Changed after a failure. The assertions are the same, but each version is saved only once. |
| `RealClusterTest`, `ChainMachine` | The first waits for a condition, after a failure. The second compares a draft only at its end, which is all that a reader can see. |
| Payloads without a CRC | The payload block's number and flags are no longer checked. Every bit of the payload still is. |
| `SeriesTest` | 500 round trips and 400 cases of damage, for 300 each. The comparison with zstd has 100 draws, for 300. |
| `XdpIT`, `FramesTest`, `TransfersTest`, `StockToolsIT`, `HeavyChangesTest`, `RetryStormTest`, `EarlyRowsTest`, parts built by hand | As strict, for changed behaviour or signatures. |
| `BatchesTest`, `StreamAlarmsTest`, `KnownBugsTest` | Stricter. |
| `bench/fleet-day` | **An easier workload, after a run that did not finish.** The old one is `--one-popular`, and a known issue. Updates are now timed without a TLS handshake, so earlier figures do not compare. |
| `bench/worst-day --loss` | Changed after a failure, and fair: the skip of the clock cut off repair that a real day would send. |
| `bench/answers` | A miss now has two attempts a second apart, so its costs leave out quick retries. |
| `bench/ten-times-day` | Its data, its way back and the times of its faults changed, so earlier figures do not compare. It no longer fails merely because tickets stay open, but still reads the inboxes. |
| `IndexedLogTest`, `HeapTrimTest` | They follow new shapes of the log, and a second collection. |

The stricter count passed all 420 capped seeds that were run: those of 0 to 749, 930000 to 930749 and 940000 to 943749.
A planted sender that forgets its day at each restart failed 25 of 60 seeds, under the looser count too.

With the caps never lifted, and 20 quiet days, 18 of 60 seeds did not converge in the usual time. In 14 a zone was not fresh, which thin heartbeats explain.
Two ended under `stream-gap` (930167, 930543), one under `link-capped` (930593), and in one a miss still waited (930367). [None of these four is a stall](bugs/caps-steps-and-stopped-gateways.md#caps-that-are-never-lifted).
Only `CappedLinkTest` shows that misses are answered while a cap binds.
