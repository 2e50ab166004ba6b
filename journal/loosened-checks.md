# Checks that were loosened

These verdicts come from reading commits and code. Only K125's trial was run. [The last section](#what-was-restored-afterwards) says what has changed since.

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
