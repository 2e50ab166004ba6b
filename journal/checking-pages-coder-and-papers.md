# Checking pages, the coder and late papers

An independent check read what has been rebuilt since `c1116320`, for a loss, a wrong answer, an older serial or a leak. It spent most on what earlier checks had not seen.
It found one loss and one wrong denial, which are both mended, and one false alarm. It recorded no clients, and ran no campaign of seeds.

## The loss

An island that is formed from an export has a deed before its papers. The manual says that it checks its files when those come. The code did so only if the suffix was still closed, and the zone already there.

| order of events | what happened |
|---|---|
| The operator opens the suffix, as the alarm `suffix-closed` asks, before or after `zone add`. The papers come later. | An early export was served with no `--force`. A plain `zone remove` at the old island then dropped the only copy of the later updates. With the right export, the move never ended. |
| The papers come while `zone add` uploads. | The call had looked for a deed before the upload, and the command ended the wait without comparing. So an early export was taken. |
| A running island gets the deed in an export, adds the right file, and takes an update. | Nothing was lost, but the papers stopped the zone. |

`LatePapersTest` has all three. Its six cases failed before the mend. They were not tried on real processes.

| option | verdict |
|---|---|
| Refuse `publish --suffix` until the papers come. | Some never do, as when they were sealed to a lost key. |
| Note which suffixes await papers, whether or not they are closed. | Chosen. The island keeps the first digest of each zone that it adds under one. |
| Compare the digest in the command that installs. | The command sees the zone after renumbering, and the digest covers the serial. |
| Have that command say that its caller found no deed, and refuse it if one has come. | Chosen. The operator adds the file again. |

It costs one set in the feeds' settings and one flag in a command. If the papers never come, 32 bytes stay for each zone under that suffix.
An island that is restored before its papers come still compares nothing. `zone-moved` then stays at the old island, and the manual's steps for that begin with a comparison.

## A false alarm

A payload's CRC used to catch damage before its MAC was read. Now one damaged bit in the MAC's four bytes of key IDs looks like an unknown key, and raises `bad-bundles` at once, with the wrong remedy.
The bundle is dropped and repaired as usual. `damaged-key-id-blames-the-keys` is open, and `BadBundlesTest` has it.

## Read, with no fault found

| area | suspicion | why not |
|---|---|---|
| tickets | A search without the lock misses a ticket that is being answered or moved. | It is appended before it is removed, and a run's rows outlast its listing. |
| | A tag goes with the one record of its page that carried it. | A removed record keeps its hashes until its page goes. |
| | A count, a queue or a survey depends on when a node flushed or reloaded. | An empty queue numbers from zero again, and a sweep first writes every count to its row. |
| history | A block is released that a subscriber or a reload needs. | The floor is the least of all cursors and the kept copy, and the last block always stays. |
| | A file of values is taken for an earlier one with its number. | Checkpoints share a file only if it is the same inode, and each value has a checksum. |
| a returning gateway | A draft answers, takes journal batches or gives a floor. | All three need a session that was opened after the start. |
| | Effects carry an overruled gateway past the verdict. | A stretch with a verdict has no effects. |
| the coder | The two ends' models part. | A dropped model is announced, and a segment's mark must follow the last. The zone's head is checked before anything is shown. |
| | It fails on columns larger than the tests draw. | 20 full series from fresh seeds, of 640 segments and 47 MB, came back equal, also from their lessons. |
| the link | Damage or a wrong repair reaches a zone. | Each hop has a MAC, and each message is sealed from end to end. |
| AF_XDP | Frames overlap, or a query passes the access check or the fence. | The filter takes no frame longer than the stride, and frames join the same batch as datagrams, before its round. |
| signed denials | A kept proof serves another version. | It is keyed by a number that no other version has. |
| the switch | A ticket, a wake or an outstanding name is dropped. | Each is moved, or asked for again. |
| `resume`, hiding | A pattern is lost as suffixes nest, split or return. | A pattern that reaches past the deed is kept, or closes the suffix. |

Of the link, only the receiving side and custody were read. The last 0.4 was not read.

## Suspected, and not shown

A gateway that redoes the leader's effects counts as a witness that those entries were applied. If it had voted to skip one before a restart, and the leader's state loop had stalled before the verdict for that whole restart, a ticket of that entry could be shown and then skipped.

## The last changes

The check then read every change to the code from `dff13b82` to `5abc70d4`.

**A wrong denial.** The mend that keeps an emptied replica until a list comes took the earlier of the reply's time and the island's own, and compared that with times by the origin's clock.
With that clock ten minutes ahead, the old list passed for a new one, and a parent zone gave NXDOMAIN for a moving zone's name. `BusyMoveTest` has the case.

| option | verdict |
|---|---|
| Use the origin's clock on both sides. | Chosen, as one line. By reading, if that clock is then set back and the zone is removed before it is listed, its names miss until the clock has caught up. |
| Use the island's elapsed time, and the earliest that a list can have been made. | `1cf86e9c`, not merged. It passed the tests of replication and seeds 0 to 149. No step of the origin's clock prolongs its wait, but it may wait a round trip longer. |

Three milder things were seen by reading, and have no test:

- An equal serial is barred at any apex that has ever had a local zone. That includes an island which later held the zone by deed and handed it on unchanged. The zone misses there until its next update.
- `resume --all --no-wait` undoes a saved order's `--except` of a suffix. The runbook now says to repeat it.
- A machine of 256 MiB now has a heap of 89 MiB, not 125. The largest transaction that fits was not measured.

## Changed checks

| check | verdict |
|---|---|
| The simulation's P5 | **Looser, after three failures.** It now accepts a refusal within the 50 ms, while `resume` is awaited and that gateway's own disk is full. The promises already state both limits, so the old check asked too much. |
| The simulation's P7 | Changed after a failure, and as strict. It tells a late reply by its channel, as the product does. |
| The record | As strict: it gained two rules and six kinds of fault. Its backlog's workload and its edit of a config each changed after a failure of their own. |
| The promise that `resume` needs no link | **Narrower.** A headquarters now needs `--no-wait` for that. It is the price of not denying a forgotten site's names. |
| `ForgeryTest`, `LocalZoneTest`, `UnknownSitesTest`, `SeriesTest`, `StoredFormatsTest` | Stricter. |
| `RetryStormTest`, `retry_storm` | The same cases and limits, and two more cases. The script moved unchanged to those that must pass, so it now needs idle cores. |
| `bin/simulate` | It no longer collects on request, which changes no invariant. A table's memory is freed later, so a use after freeing would show less readily. |
| `checks/plant`, `PeerEnvelopeTest`, `BacklogWarmUpTest`, `RestorationTest`, `TransfersTest`, `Rig`, `Archipelago`, `stored-names.txt`, `fleet_lab.py` | Only new paths, signatures, fields or cases. |

## Known issues with no test that is expected to fail

At `5abc70d4` these were 19 of 54 lines.

| area | lines |
|---|---|
| links | loss through an agent; a cap on a running TCP link; an idle link with many feeds; changes behind the first loss; finding a long hop's rate |
| load | gateways over 10 ms apart, whose script now passes; twice the misses; ten million tickets; a restart in a drain; edits of a large name, and drops; a start under full load |
| fleets | a restored headquarters' wait; a repeated acknowledgement; an idle site's writes; sites upgraded from 0.4; a `zone add` of a million names |
| moves | an overtaken offer |
| the simulation | one federation in a thousand; a stopped gateway before `resume`, which the change to P5 has made out of date |

Two more are covered in part. TCPCL's lack of TLS has no test, and neither has the time to re-sign or copy a signed zone.
