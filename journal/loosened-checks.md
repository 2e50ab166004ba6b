# Checks that were loosened

## What became of them in 0.6

"The check" is the independent check of the tests, which wrote none of the loosenings. "Read" means that it ran nothing for that row. Nobody else has read what it tightened.

| id | check | what became of it | checked by |
|---|---|---|---|
| KT10 | the simulation's P5 takes a full disk's refusal before `resume` | **As strict.** The name is then a miss, and a full disk must refuse tickets. The refusal must come in 50 ms, from a gateway that can read and whose disk the run has filled. | the check; read |
| KT10 | P5 and valid updates are excused until `resume` | **As strict.** `RESTORED_STAYS_SHUT` demands the miss and the refusal then. The reply is still timed. | the check; read |
| KT10 | a refusal at a ceiling | **Stays.** It is the ordered behaviour, the excuse ends with `backup --supersede`, and `CeilingsTest` has the exact rule. | the check, by [the earlier reading](changed-checks-of-0.5.md) |
| KT11 | a hub's copy while the origin is silent | **The strict form is back, and expected to fail:** `hubs-copy-over-a-fork`, in `WholeForOthersTest`. The names are now kept and the alarm comes later, but the copy still replaces them first. | the check; ran |
| KT12 | tests repeat a `hide` before `resume` | **Partly as strict.** The runbook asks for that step. `LostHidesTest` leaves it out, and has the expected failure `hide-that-never-left`. `HIDDEN_STAYS_HOME` still repeats it, and nothing tests the folder of a gateway that stays stopped. KW18 has an expected failure again. KW25, KW27 and the holder's later cut were not looked at. | the check; read |
| KT13 | operator's steps in `checks/mended` | **Stay.** The product refuses to go on without `resume`, `--force`, `--new`, `--supersede` or the 409. It does not ask for `epoch`, so that step is a loosening. `second-reader-at-first-readers-place` is the strict form. The two retired scripts need behaviour that is gone. | the check, by the kinds of step, and not script by script |
| KT14 | bursts became fades | Left to the work on the links. | not checked here |
| KT15 | 458 s through an agent | The same. | not checked here |
| KT16 | the record's R4 | **As strict.** A serial must pass all that were shown, and lie over 100 million above the start of its life, which is the ceiling's rule. | the check; read |
| KT16 | a ticket that is pending again | **Stays.** Only an answer between the backup and the restore is excused. The README lists that outcome. | the check; read |
| KT17 | one more request for each held name, and the switch as a closed way | **Stay.** P7 and the guide to upgrading say both. The allowance is still a total, so one name's repeats could hide in it. | the check; read |
| KT17 | lingering alarms, and three names asked for again | **As strict.** The alarms must still clear, and a peer's arrive later, so an instant check would fail now and then. Three is one for each name of the sample. | the check; read |
| KT18 | the count of a daily cap | Left to the work on the links. | not checked here |
| KT19 | `RealLinkTest`, 1.6 times the payload | **1.5 again** for four cases of five. At 9.6 kbit/s it is the expected failure `thinnest-link-is-offered-too-much`, with 1,080,189 bytes against 1,080,000. | the check; ran |
| KT19 | `CutTest`'s pulse, and `CleanHopTest`'s seven datagrams | **As strict.** A real reply follows a request, which wakes the island as the pulse does. Only source frames are left out, so every repair counts. | the check; read |
| KT19 | the payload block's number and flags | **Stays.** `Bundle.decode` acts on neither, so damage to them changes no payload. | the check; read |
| KT20 | tests of old data skip themselves | **Strict again.** With `CI` set, missing history fails them and `bin/test`. A failed build already did. CI runs in a clone, and all eight pinned commits are ancestors of the branch. The unit tests in the last 0.4's own commit are still not run; that commit cannot change. | the check; read |
| KT21 | `bench/ten-times-day` | **Strict again:** it fails if tickets stay open. | the check; not run |
| KT21 | `bench/fleet-day`, `bench/answers` | **Stay easier.** They measure costs. `--one-popular` and `requests-starve-a-thin-site` keep the first's old workload. The README lists that, and the overload by quick retries. | the check; read |
| KT22 | `bin/simulate` does not collect on request | **Strict again.** Eight seeds took 40 s with collections and 45 s without, with equal results, in one run each. | the check; ran |
| KT26 | a third more time on a thin link; a returning gateway's refusals; P8 by counts; a wildcard's share; two catalog checks at once | **Not restored.** The verdicts below stand. Only the second follows from a promise, P5. | the check; read |
| | `StoredBackupIT` retries `upgrade` | **Looser than needed, and narrowed.** It also forgave a refused switch from 0.4. Only the sample of 0.5, which switches unasked, is now retried. `StoredFolderIT` and `StoredLabSwitchIT` had the same race, and share the rule. | the check; read |
| | `resume_publishes_zone_that_neighbour_saw_hidden` orders `serve-stale` | **As strict.** Replicas now wait for `resume`, so the probe of whether Earth hears Mars needs that order. It concerns only Mars's zones, and the waits and the verdict are the same. | the check; read |
| | `Delegating` uses `Confirmations` | **As strict.** The code only moved, with the same type, denial, invariant and excuse. | the check; read |
| | `simulated_federations_fail` lost seed 5119700 | **Not shown to be covered.** The seed passes, but changes reshuffle seeds, and its stall was never traced. `OutdatedLessonTest.shortContactsOutliveASlowSpell` covers the cause that was found on real processes, with no year's cut. | the check; ran the seed |

## Earlier verdicts

The verdicts on K123 to K132 come from reading commits and code. Only K125's trial was run. [A table](#what-was-restored-afterwards) says what has changed since, and [the last section](#the-independent-check-of-the-changed-tests) judges later changes.

**K124 (a3c1708): wrong before, looser than needed now, not restored.** Seed 220179 needs 104 s of its link, so 100 s was impossible. But the extra third is not derived, and the seed was seen to take 128 s.
A need of 99 s gets 100, and one of 101 s gets 134. This can hide slow repair of large names, but no wrong answer. Derive the margin from round trips and repair.

**K125 (3251c00): right before, weaker after, now restored.** The reference says that no move explains a `foreign-zone` alarm, and K103 mended one cause.
Without the excuse, seeds 0 to 149 all passed. Of seeds 150 to 349, **180 and 277 fail** with that alarm, each after a zone moves more than once.
So the excuse hid a false alarm that remains. Its cause was not traced, and CI runs neither seed.

**K126: a gap, still open.** The design allows skips after a dismissal or a restore, but one flag, `anyMaySkip`, excuses all islands and zones for good. A seeded replica's first copy is compared with nothing.
Both can hide lost history (P4). Excuse one skip for each affected replica, and note each seeded sequence at the founding.

**K123 (3302960): wrong before, acceptable now.** A node that is no member by its own log must refuse. The excuse needs a stopped log too, and ends two seconds later.
It does not ask why the log stopped, so it could hide a needless stop. Require an injected disk fault.

**K127: none restored.**
- `ClockTest` (34119b7) doubled its window. Nothing read shows that the old bound was wrong, and a clock that runs ahead expires things early. Restore the upper bound, or derive it from a commit's delay.
- `RetentionTest` (5f5e19b) is sound, since history is cut by whole transactions. But the ledger under test supplies the allowance, so cap that with a constant.
- `MoveTest` (79ac784) is weaker. A retry pause of 30 s plausibly explains its 40 s, but it no longer sees a move finish straight after an upgrade. Reopen the session at the upgrade, and drop the wait.

**K128: weaker, none restored.**
- `UpgradeIT` (c6cb91a) now runs by default, but an old build that hangs or exits with 0 would pass. Assert a failing exit again.
- `SweepTest` (d957566) bounded a mechanism that was replaced, and `CatchUpTest` has a delta pass replies at a relay. That is no bound on a wildcard's share. Format 2 with restarts was lost for no stated reason. Add both back.
- The catalog test (0b219ca) passed without its cure, so it did not guard it. A test of an overtaken command remains, but two real checks at once need a test that fails without the cure.

**K129: wrong before, as strict now.** The newest table could lack the rows, so the damage was never met, and 0c9e57a keeps every assertion. Damage to a tiny table goes untested.
The two tests of 63731a5 now unpin first, as the real order does.

**K130 (e5eecfb): wrong before, as strict now.** Without the run's lookups an honest record seemed to lag. The forged step is one that nobody saw, and it must still be caught.

**K131: gaps, still open.** Without `--timed`, a pass says nothing of time targets. Leaving out a returning gateway's refusals agrees with P5, but can hide a slow return.
The lag rule subtracts each fault, even an unrelated one, and overlapping faults twice. It did hide a real stall. Subtract only the union of faults on the replica's path, and judge time by default.

**K132: gaps, still open.** The island's own count cannot show requests that it fails to count, and the upgrade's allowance is a total. P8's statistical test misses rare refusals.
Probe by default, allow repeats by name, and require a cause for each refusal. The excuses for TSIG and 507 are reasonable as documented; their code was not read.

## What was restored afterwards

| row | now |
|---|---|
| K123 | The excuse needs a full disk in that process's life. |
| K124 | Unchanged. No margin was derived. |
| K125 | The false alarm is [traced and fixed](bugs/k103-move-raises-foreign-zone.md). |
| K126 | A restore excuses one later skip of every replica, and a dismissal one of each replica that it can reach. A seeded or restored replica starts from what it holds. |
| K127 | `ClockTest`'s old bound was tried, and fails by 12 to 26 mission ms, which is under half a real millisecond. The lead may now be one real millisecond, not a mission second. `RetentionTest`'s old 2,200 bytes are less than one of its transactions, which take 3,100; that constant is now the bound. `MoveTest` without its wait fails on the `feed-rejected` that format 2 had rightly raised, which lasts until the next retry; the wait stays. |
| K128 | `SweepTest` has format 2 with restarts again. `UpgradeIT`'s failing exit was tried, and was wrong for 0.2 and 0.3: those released programs stay up, and the test sees that they answer nothing. The bound on a wildcard's share and the test of two checks at once are not back. |
| K131 | Times are judged by default. Faults that leave the way open excuse 30 s of lag in all, and overlaps count once. A forged record that stands still for four minutes under kills is caught. A returning gateway's refusals are still left out. |
| K132 | Link bytes are weighed by default, in `bin/test` too. The upgrade's allowance is still a total, and P8 is still judged by counts. |

An independent check judged these changes, mostly by reading, and found none weaker than before. It measured the same leads and sizes. It also accepted `RecoveryTest`'s replacement (664ae649), which no longer covers a replica that holds only a denial, and K100's tests.

## The independent check of the changed tests

No changed test hides lost data or a wrong answer. `SlowRefillTest` was looser than it needed to be, and `CleanHopTest` had lost its upper bounds. [Both are mended](#what-restored-them).

### From 455922ac to 4801db56

"Ran" means that the test passed at 4801db56. "The old code" is the product at 455922ac, under the new test.

| test | verdict | how |
|---|---|---|
| `SlowRefillTest` | **Looser than needed.** With the fix its three cases need 6, 9 and 66 stalls, so 40 was too few for the last. Without the fix two cases fail, and the first passes after 22. With only the wait for the best source taken out, all three pass. | Ran, with four seeds, and with the fix and each half of it taken out. |
| `CleanHopTest` | **Weaker, for a good reason.** Three right checks became expected failures with the same limits, because their fix was undone. They now accept any amount of traffic. The seven new cases of a burst fail on the old code. | Ran, also on the old code. |
| `KeptUpdatesIT` | Stricter, and the restore only moved. With only the export's fix taken out, the export assertion fails with "is withheld here". | Ran the two new cases, and the export without its fix. |
| `FullDiskIT` | The set-up only moved. The new case fails without its fix. | Ran the new case both ways, and read the rest. |
| `ConfigEditsIT` | The set-up only moved, with its assertions. Two expected failures are new. | Ran the case that changed, and read the rest. |
| `ClusterNodeTest` | Stricter. An expected failure must now pass, and name its refusal. Three cases fail on the old code. The case of a power cut passes there too. | Ran, also on the old code. |
| `LargeZoneFileTest` | Stricter. K5's case must now pass and keep the update, and it fails on the old code. A lost file is a new expected failure. | Ran, also on the old code. |
| `ZoneAboveTest` | Stricter. The old assertion must now pass, at a whole replica too. The partial replica is a new expected failure. | Ran, also on the old code. |
| `RollbackTest` | Stricter. The expected failure must now pass, for both kinds of replica and with its alarm. | Ran, also on the old code. |
| `WholeForOthersTest` | Stricter. The same assertion must now pass, and fails on the old code. | Ran, also on the old code. |
| `UpdateWaitsTest` | The old case only moved, with the same cuts and limit. Two of the four new tests fail on the old code, and two guard against needless refusals. | Ran, also on the old code. |
| `HandoverTest` | The assertion only moved. Format 3 is a new expected failure. | Ran. |
| `EarlierLifeTest` | Stricter. One order moved into a helper, and no assertion changed. | Ran. |
| `MoveTest` | Stricter, and no assertion changed. The new case fails on the old code. | Ran that case, and read the rest. |
| `PeerEnvelopeTest`, `CodeTest` | They take in the new messages and the new frame, and lose nothing. | Ran. |
| `ExchangeRig` | It now judges serials as the gateway does. With the old rig, the test of a secondary after a leap fails. | Ran `TransfersTest` with both rigs. |
| `SimulatedIsland` | The new delay is 0 unless a test sets it, and draws no other random numbers. | Read. |
| `stored-names.txt` | Names were only added. Each line of 0.3.0 and of 455922ac is contained in a present one. | Ran, and compared the files. |

### From 60910a2 to 455922ac

| test | verdict | how |
|---|---|---|
| `OlderSerialTest` | The old set-up no longer gives an older serial, as the origin now leaps to 100,005,000. The assertions are the same, and `EarlierLifeTest` covers the leap. | Ran with the old set-up, which fails. |
| `EpochTest` | Likewise. The new line is what `restore --serial` does, though here it is given to a rebuilt island. | Ran with the old set-up, which fails. |
| `OutsideTest` | Two old checks asserted bugs, a dropped name and a false denial, and their replacements are stricter. The count of 10 looks is kept by a longer bound. The old bound gives 12, since a name is now looked at every quarter of the bound. | Ran the count with the old bound, and read the rest. |
| `SilentHubTest` | The old wait of five hours was the bug, and is kept for a hub in format 3. The change must now come in 205 minutes and not 600, and takes 100. With no least wait, the test fails. | Ran that case, also without the least wait. |
| `MemoryDisk` | Stricter, as a crash loses more. On a full disk its `sync` and `overwrite` throw `UnwritableException`, where the real ones throw a plain exception. With the plain one, three test classes that fill the disk pass all the same. | Ran `DiskFaultTest`, `AbandonedTransactionTest` and the simulation's `KnownBugsTest` so. |
| `RestorationTest` | New. One case first expected an update to be saved in a zone that stays held back. It now expects a refusal, and that the update is saved after `rewind`. | Read. |
| `FoundingIT` | New. One case went with a fix that was undone, and came back with the next. Another needs `--rebuilt`, and the refusal without it has its own case. | Read. |
| `SiteIT`, `PackageIT` | Stricter. No assertion was changed or removed. | Read. |

### What restored them

- **`SlowRefillTest`.** Each case has its own limit, of 8, 12 and 75 stalls, in place of 150. In the check's trials of those limits, all three cases failed without the fix, two without the wait for the best source, and one without the doubling.
  The slowest case takes 66 stalls with the whole fix and 46 with the doubling alone, as four fetches still run out of patience first.
- **`CleanHopTest`.** Each expected failure first asserts a ceiling that must hold: under 570 datagrams at 5 light seconds, under 835 at 240, and under 17,600,000 bytes a day. The figures are 518, 759 and 16,004,928.

`ZoneModel.leapAgain` now also accepts [a leap past a serial of a lost epoch](bugs/model_rejects_leap_past_a_lost_epoch.md). An independent check worked out both seeds' serials again, and found the old check wrong and the new one wider by that case alone.
