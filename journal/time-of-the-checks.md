# The time of the checks

## The problem

`.ci/run` took 1,597 s on c1116320, on an idle machine of 32 cores. Every change waits for it, and the aim was half of that with no check dropped or loosened.

One run on a machine that was busy with other work showed where the time went.

| stage on c1116320 | time |
|---|---|
| Maven: format, lints, unit tests and process tests, in turn, on 8 forks | 576 s |
| the unit tests, summed over classes | 989 s; the longest are `SimulationTest` (131 s, on two threads) and `CatchUpTest` (79 s) |
| the process tests, summed over classes | 2,040 s; the longest is `UpgradeIT` (210 s), which built three old releases each time |
| the history checker, afterwards | about 2 minutes |
| the scripts of known bugs, afterwards | the rest, so about half. They were not timed apart |

The wrong guess was that the unit tests were the cost. They are on two cores, where they take 27 minutes. On 32 cores the scripts of known bugs were, and they gate nothing: their runner always exits with 0.

## What was changed

| change | gain |
|---|---|
| The scripts of known bugs are a job of their own, `.ci/known-bugs` | about 13 minutes, by subtraction |
| The lints, the benchmark's own tests and the history checker run beside the unit tests | about 2 minutes |
| The unit tests get a fork for every two cores, and the same 150 seeds a thread for every four | not measured apart |
| Old releases are built once, into a cache, beside the unit tests. The tests of upgrades are a class for each release | not measured apart |

The first three took the same tests to 559 s, on a machine at a load of 30 to 47. The tests of the switch and of the new rules came later, and add to that.
At fc81eb05 the run took 817 s at a load of 50 to 80. At f4a99a93 it took 642 s, in a fresh clone with no old release cached, at a load of about 40.

## What was left alone

- **More forks for the process tests.** They judge times, and each lab has up to ten processes. They keep four cores a fork, and nothing runs beside them. They are now over half of the run.
- **Longest first.** Surefire orders classes by time only from a file that an earlier run wrote, and a fresh clone has none. Splitting the long classes does the same job.
- **Splitting `CatchUpTest`.** It is shorter than the simulation's seeds, so it would gain nothing yet.

`bin/test` now runs every stage even after one has failed, and ends with each stage's outcome and time.

## One queue

By 0.6 the run took 1,110 s again. Its stages ran in turn: the launcher, the unit tests, the history checker alone, and the process tests on eight forks. The suite also passes on two cores, so the reason for four cores a fork no longer held.

`checks/suite` now compiles once, and runs everything from one queue. Each job is pinned to cores of its own, two unless it asks for more, so a busy test cannot starve its neighbour's lab. That lets the history checker run beside the rest.

| option | result |
|---|---|
| Surefire with 16 forks | Not built. It cannot pin a fork, order classes in a fresh clone, or run the checker beside them. |
| A JVM for each class | Not built. The 387 classes of unit tests would each start and warm a JVM, which two cores cannot afford. |
| A job for each process test and each package of unit tests, in no order | 882 s at a load of 37, with all 4,986 tests passing. The package `simulation` alone took 752 s. |
| The same, with the classes of over 40 s as jobs of their own, longest first, and the three longest dealt into parts | Chosen. |

A class is dealt into parts by its methods' names. The first part takes whatever the others exclude, so a method that the pattern misses still runs. To check that no class was dropped, the reports were compared with the source files: only the two abstract classes were absent.

With the tests of format 7, which make 5,297, the queue took 807 s at 0e360db7, with other work on four of the cores. That is 0.73 of the 1,110 s, and not the half that was aimed for. The two runs were on different machines, and are one each.
The jobs' times add up to 9,100 s, or about 570 s for each of 16 pairs of cores before the wider jobs are counted. So the queue is now full, and what is left to gain is in the tests themselves. The longest are `UpgradeFrom05IT`, at 420 s, and `CatchUpTest`, at 360.
The estimate of nine minutes had assumed that a process test is as quick on two cores of its own as on a share of 32. The queue has not been run on a machine of two cores.

## The pauses of the tests

At 6dca467d the queue took 723 s on CI's 32 idle cores, and the aim was 555. Its jobs held 21,200 core-seconds: 12,800 for the tests of processes, and 5,200 for the simulated ones. The guess was that short-lived JVMs burn the cores on optimised code that they never use. So some classes were sampled with `perf`, on two cores of a busy machine, one run each.

| class | time | CPU | of which |
|---|---|---|---|
| `MovesIT` | 178 s | 223 s | 87 commands at 1.1 s each, and 25 gateways and emulators at 5 s |
| `ZonesIT` | 88 s | 109 s | 66 commands, 51 s; gateways and emulators, 57 s |
| `UpgradeFrom04IT` | 118 s | 159 s | gateways and emulators, 121 s |
| `CutTest`, simulated | 102 s | 136 s | the optimising compiler, 37 s |

That guess was wrong for the processes. Their CPU goes to the interpreter and the quick compiler, with no method above 2%. But they use only 1.3 of their two cores, and so do the simulated tests.

| option | result |
|---|---|
| Only the quick compiler, for every process of a lab | 223 s of CPU became 211. Dropped: the tests would no longer run the JVM that users get. |
| Run the commands inside the test's JVM | Not built. It would save up to two fifths, and leave the launcher and the exit statuses untested. |
| Three cores for two labs, or longer pauses in `eventually` | Not built. Either makes a test likelier to fail by chance. |
| The serial collector and less inlining, for the simulated tests | 136 s of CPU became 96. Taken. |
| The serial collector for the one test that has many threads too | Twenty seeds on four threads paused for 14 s of 80. With the parallel collector, which that test now has, they paused for 4 s of 52. |
| **Run the simulated tests at idle priority, on any core** | Taken. No clock can fail them, and a lab's thread takes its core back at once. It frees a quarter of the queue. |
| Compile without the lint, and lint in the pauses too | Taken. On four cores, the tests can start after 24 s of compiling, and not 86. |
| Order the jobs by CI's times, and deal the two largest packages into three | Taken. Three jobs of 40 to 60 s had been the last to end. |

Idle priority alone is not enough where Linux shares the cores among sessions first, since each process of a lab is a session. So such a job also gets a session of its own, at the lowest share. On a machine that other work fills, these jobs would starve, so they get their priority back once the rest have ended.

By CI's times, what is left holds 16,100 core-seconds, or 505 s on 32 cores, before whatever the shared caches cost. That is a sum, and not a measurement.

Eleven classes of processes, among them four of the five longest, then passed on two cores each of a machine at a load of 50 to 240. So did two of the longest simulated classes, in their pauses. None of those labs raised `short-of-cpu`, `disk-slow` or `peer-lossy`, which would have failed the few tests that expect no alarm at a given moment.

CI skips 60 tests. Of those, 44 are known bugs and 15 are stated limits, each of which fails if it stops failing. The last needs a file that its user may not read, and CI runs as root.

## One late test

With the queue above, CI took 864 s. Its log gives only each job's length, so the queue was replayed with those lengths. The replay ended at 863 s, and gave each job's start.

| job | starts at | ends at |
|---|---|---|
| the builds | 0 s | 61 s |
| every job on the real clock | 61 s | 679 s |
| `simulation-1` and `SimulationTest` | 61 s | 706 and 725 s |
| `replication.feed-1` | 307 s | 863 s, alone for the last 127 |

The guess was that the two longest jobs, those of the simulation, were the critical path. They were not. `replication.feed-1` had gained a test after the list of long classes was made: `OddMovesTest.aDeedNamesVeryManyZones` is seven tenths of its 368 s of CPU. So the queue took it for a job of 113 s, and started it late.

The options were tried in the replay, with a simulated job getting 0.35 to 0.5 of a core while labs run. These are estimates, and not measurements.

| option | the run would take |
|---|---|
| **List `OddMovesTest` among the long classes, so that it starts first** | 758 to 766 s. Taken: no job on the real clock has more beside it than before. |
| Give the simulated jobs every core once the labs have ended | 863 s alone, and no gain beside the first. What ends last has begun by then. |
| More simulated jobs at once beside the labs | Not tried. They would share the labs' caches, and could gain at most the 80 s between the labs' end and the run's. |

At cd653db30 the run then took **660 s**, and passed. That is one run, and probably on a quicker machine: it ended before the earlier run's labs had, and their order is unchanged. So only about half of the 204 s can be credited to the change.

The aim of 555 s is missed, and no order of the earlier run's jobs could meet it. Those on the real clock held 20,250 core-seconds, which is 633 s of 32 cores. That is a quarter more than the sum above. There are more tests now, and how much the simulated ones slow a lab was not measured. Only cheaper tests of processes would close the gap.

## The queue on two cores

Parts of the queue were then run on two cores of a busy machine, in a fresh clone. The whole would take about three hours there, and has not been run. A job that asks for more cores gets those that there are, and no simulated test has a limit on the real clock. Two things were wrong.

- The history checker failed, for [a storm of elections](starved-machines.md#elections-on-two-cores-a6a99d04f). It takes 11 to 12 minutes there, and remains the likeliest check to fail.
- A simulated test that ran beside the checker got almost no cycles, and took 1,105 s. JUnit writes that time with a comma, which the final count could not read. So `bin/test` would have ended in an error after all had passed.
