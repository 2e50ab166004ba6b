# Stalls on a quiet link slowed the next backlog

Script: `stalls_on_quiet_link_slow_next_backlog`. Found by an independent check.

**How it showed.** After six small changes had each stalled, 1 MB left at 1% of the rate.

**Cause.** A small flow gives a sample only if it is held up, and samples never aged.

**Fix.** The four samples that begin a trial must come from at most two flows, and idle samples lapse. 1 MB took 9.5 s.

**Tests.** `OutdatedLessonTest.stallsOfSmallChangesDoNotSlowTheNextBacklog`.

**Cost, and what was rejected.** Flows that give one sample each lower no rate.

## What an independent check then tried

An independent check read the change and ran its script on real processes, where it passed. It tried no other input.
