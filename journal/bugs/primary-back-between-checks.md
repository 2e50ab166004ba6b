# A primary that went back unseen left wrong records for good

Test id: `primary-back-between-checks`. Found by reading, while mending [a restored primary](restored_primary_leaves_wrong_records.md).

**How it showed.** Between two checks a primary was restored, and passed our serial again with other records. Its IXFR fitted, so the zone kept the wrong records, and was confirmed as fresh for ever.

**Cause.** Nothing compared the records unless a serial or an SOA gave a reason.

**Fix.** Each followed zone and catalog is compared whole once in its staleness bound, but not more often than hourly (`Refresher.isAuditDue`, `Check.audit`). The check takes the AXFR first, then the IXFR's deltas up to that copy's serial, so a busy primary's serials are not merged.
A difference at the same serial raises `primary-behind`: the zone ages, and the primary's next serial or `rewind` mends it. If the AXFR fails, the usual check goes on, and the log says so.

**What has no fix.** Until that comparison the records are wrong and look fresh. The SOA and the IXFR are the same, byte for byte, as those of a primary that never went back, so only a whole transfer at every check could tell sooner.

**Tests.** Four in `ChangedSourceTest`; `aPrimaryThatWentBackUnseenIsFoundOutWithinTheBound` had no alarm without the fix. It replaces the expected failure, which asked for other records under an unchanged serial. That would break the promise that a serial stands for one set of records.

**Cost.** One AXFR of each followed zone in two days, by default. That zone's next change waits for it.

**First attempt.** The time came from the zone's name alone, and an equal copy was confirmed by a command of its own. Two existing tests refused that: a zone could be copied again minutes after a copy, and 1,200 confirmations no longer shared log entries. The leader now remembers its own last copy, and an audit that finds nothing is reported like any other check.

## What the independent checks tried

The independent check followed six zones of BIND, Knot and NSD, three of them signed, through 16 rounds of edits and about a day of hourly comparisons, and then tried eleven kinds of edit one by one. Two raised a false `primary-behind` and let the zone go stale: a change of case in a PTR at BIND, and the deletion of the lower of an RRset's two TTLs at NSD (`sound_primary_is_called_behind`). Knot and the signed zones raised none; whether a comparison merges serials was only read.

## Comparing after a gap (KW6)

A primary that goes back is most easily missed while it is out of reach, or the island is down. So a zone is now also compared whole at the first check after its primary was unreachable, or after two checks were missed, but at most hourly under one leader.
That costs an AXFR of each zone after such an outage. `ChangedSourceTest.aPrimaryThatWentBackWhileItWasOutOfReachIsFoundOutAtOnce` failed without it.

A primary that misses no check is still found late, and `soIsOneThatMissedNoCheck` is expected to fail. Asking each IXFR from the serial before ours, and comparing that step, was weighed and not built: it needs a transfer at every check, a primary without that step sends the whole zone, and an equal last step proves nothing of the earlier ones.

## What an independent check then tried

An independent check gave BIND other records at the same serial. After the gateway had been down for 80 s, it raised `primary-behind` at once. An outage of the primary within an hour of the first copy caused no comparison, as the hourly limit says, and nor did a gateway's absence of 20 s.

## Asking again for the last step

That option was then built, since "only a whole transfer tells" is true only of a primary whose last step is the same. One that is put back and takes other updates has another step between our last two serials. `checks/mended/primary_back_between_checks.py` shows it with BIND: before, Earth kept two lost names and lacked two new ones, with no alarm. Now it has the primary's records after the next check, or raises `primary-behind` if the serials are level.

`LastSteps` asks for an IXFR from the serial before ours, reads its first step, and compares the sum of its hashes with that of our own last transaction. A difference has the zone compared whole.

| option | verdict |
|---|---|
| Begin every IXFR one step earlier | It saves a connection. But a primary that lacks that step sends its whole zone, which must then be dropped and asked for again. |
| A request of its own, at every check | A TCP connection for each idle zone and REFRESH. |
| The same, when the serial has changed or a NOTIFY has come | Chosen. A primary that restarts sends NOTIFY, and an idle zone costs nothing. |
| Several steps | A restored primary has no journal from before its restore, so the further back the request begins, the likelier is a reply that tells nothing. |

A sound primary may word a step otherwise than it was stored here. That costs one AXFR, and the zone's steps are then not compared for an hour.

**Cost.** One more short IXFR for each change or NOTIFY.

## A step that cannot be compared

The zone may have taken no step since its copy, the step may be over 64 KiB, or the primary may lack it. The last is just what a restored primary does, yet all three passed for "the same". Such a zone now owes a whole comparison: at once after a NOTIFY of no change, and otherwise at the next timed check, so that no change waits for it. It is paid at most hourly. Comparing at once after a change was tried first, and made the first change after every copy wait behind a second AXFR.

**Cost.** One more AXFR after a zone's first change, and one an hour of a changing zone whose primary keeps only its newest step.

**What is left.** The last step is the same in both lives, or the primary stops at our serial and sends no NOTIFY. Every reply short of an AXFR is then that of a sound primary, byte for byte.

An AXFR at every check was built, in the commit "Compare a followed zone whole at every check", and reverted. It finds both cases. But every change then waits for the whole zone to be read and compared, and an idle zone is read at each REFRESH: 144 times a day at ten minutes, against once. 23 tests of following failed, nearly all for that. `ChangedSourceTest.soIsOneWhoseLastStepIsTheSameInBothLives` is the expected failure.

An independent check, by reading, found that only the leader remembers that a comparison is owed. If it changes between a NOTIFY and the timed check, the comparison waits for a later check or the periodic one. The debt now goes into the log with the next report, within a second, and the next whole copy ends it.

## A NOTIFY without a change

A primary that restarts sends NOTIFY. So one that brings no change, over a minute after the last change, now has the zone compared whole even if the last step is the same. That is done at most hourly. `soIsOneWhoseLastStepIsTheSameInBothLives` passes. A step that cannot be compared [no longer waits](../trusting-a-primarys-ixfr.md) for a later check.

Two cases are left, each with an expected failure: the primary passes our serial after the same last step (`ChangedSourceTest`), or it stops at our serial and sends no NOTIFY (`SilentRestoreTest`). In both tests every reply but the AXFR is that of a sound primary. So any fix must take an AXFR at every check of every zone, which is the attempt above.

## Comparing what is cheap to compare

The cost of an AXFR at every check seemed to lie in large zones alone. So c9aa85dfb compared a zone whole once its last copy was older than 10 ms for each of its names, plus 100 ms for each followed zone. That found both cases in a small zone before any change was applied. The scripts with BIND, Knot and NSD passed, all on a fast line.

It was undone, because [it made zones skip serials on a thin line](comparisons_fill_line_and_skip_serials.md), which is worse and far likelier.

A further attempt must count bytes or time, and not names. It must take one copy at a time from a primary, and never hold a change back. It could then shorten the time of wrong records, but not prevent them.
