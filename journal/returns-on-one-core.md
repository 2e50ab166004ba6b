# Returns on one core

**The problem.** `gateways_fail_in_turn_in_a_drain` kills a gateway every 3 to 5 s. Each has one core and a third of 20,000 lookups a second.
On an idle machine it passed one time in two, and we did not know which seconds failed.

## Which seconds fail

`checks/record/timeline.py` lines up the late lookups with what each gateway answered. We added the gateways' logs and their threads' CPU time. Six runs, up to three at a time on 32 idle cores, had 0.07, 0.09, 0.2, 0.29, **7.4** and **27%** late in their worst judged 10 s.

| what happened | late |
|---|---|
| One gateway is dead, and the next has just got its view or pauses for 20 to 40 ms to collect. The third carries the load. | 15 to 200 lookups, or up to 1% |
| One gateway is dead, and another does not yet count in the fence. | all, for 0.5 to 1.4 s |
| The last gateway with a view is killed while the other two return. | all, for 1.8 s |

Both failures are returns that outlast the gap between kills, and came after the drain. In the slow ones a gateway counted 3.9 to 4.7 s after its start, and had its view after 6 to 8.3 s.
We had guessed at the threads' ranks, and at repeats of passed misses. Neither showed.

## Where a return goes

Milliseconds of CPU in an average return:

| thread | until it counts | from then until its view |
|---|---|---|
| the quick compiler | 770 | 720 |
| main: the JVM, the config and the ports | 720 | 50 |
| the state loop | 250 | 870 |
| lookups and the fence | 280 | 700 |
| peers' connections, mostly handshakes | 310 | 140 |
| the optimising compiler | 170 | 310 |
| the warm-up | 230 | 30 |

Two thirds of the state loop's samples were in Jackson's first use of each record class, and a third of those made method handles.
Every return also redid all effects since the first checkpoint. The schedule took 6 MB of them for 72 ms of work, and they took 2.5 s.

## Options

Each ran once, with twelve returns. Four ran side by side, which slowed the machine, so only the larger differences mean anything. The figures are the median and the longest, in seconds.

| option | own effects redone | counts | has its view | verdict |
|---|---|---|---|---|
| as it was | 3.5, 5.1 | 3.4, 7.3 | 6.9, 10.9 | |
| a checkpoint after 2.5 MB of effects, and not 17 | 2.6, 4.5 | 3.5, 6.0 | 6.8, 9.1 | Chosen. Large states keep their own, higher threshold. |
| the optimising compiler and the warm-up give way | 3.3, 5.1 | 3.1, 7.6 | 6.0, 17.4 | Chosen (`LoneCore`), for one core and 6 s at most. A large redo needs optimised code. |
| both, in a quieter batch | 2.3, 3.0 | 2.8, 4.4 | 5.2, 13.0 | |
| pass two lookups at a time, in that batch | 2.6, 5.8 | 3.0, 4.4 | 6.1, 8.8 | Dropped. The cost is for each batch, so it saved a tenth of a second, and it refuses hosts that ask once. |
| three times the counts for the quick compiler | 3.2, 3.8 | 3.4, 4.1 | 6.3, 7.4 | Dropped. It saved 0.4 s of compiling, but with all the others it gave the worst run, and a slower cold start. |
| open the DNS port only once the gateway counts | | | | Not built. It would save 0.3 s, but a host then waits for a timeout where it now gets a refusal. |

Not tried: the JDK's native reflection, which makes no method handles but is slower for every command, and a hand-written codec for the stored rows.
