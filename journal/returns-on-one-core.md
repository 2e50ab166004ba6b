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
| the optimising compiler and the warm-up give way | 3.3, 5.1 | 3.1, 7.6 | 6.0, 17.4 | Built for one core (0ffe4540), and reverted: see below. |
| both, in a quieter batch | 2.3, 3.0 | 2.8, 4.4 | 5.2, 13.0 | |
| pass two lookups at a time, in that batch | 2.6, 5.8 | 3.0, 4.4 | 6.1, 8.8 | Dropped. The cost is for each batch, so it saved a tenth of a second, and it refuses hosts that ask once. |
| three times the counts for the quick compiler | 3.2, 3.8 | 3.4, 4.1 | 6.3, 7.4 | Dropped. It saved 0.4 s of compiling, but with all the others it gave the worst run, and a slower cold start. |
| open the DNS port only once the gateway counts | | | | Not built. It would save 0.3 s, but a host then waits for a timeout where it now gets a refusal. |

## The test still fails

With both changes, at 7a046226, the unchanged script ran alone on the idle machine. It had **41**, 0.97 and **56%** late in its worst judged 10 s, both failures after the drain. The third run's host was busy.
That build also had two changes for the cold start, which were reverted afterwards for showing no gain. We have no timeline of those runs, and no comparison on that machine.

We then ran it two at a time on a quicker machine, where a return takes about 3 s, and it did not fail. Other work disturbed most of those runs' generators, so only two were judged.

| build | worst 10 s after the first, % | longest return, s |
|---|---|---|
| the compiler held back | 0.14, 0.18, 0.12 | 7.5, 6.7, 5.3 |
| not held back | 0, 0 (both judged), 0 | 5.1, 4.8, 5.8 |
| held back, and a spinning process on each core | 34, 100 | 11, 30 |
| not held back, and that process | 10, 97 | 6.9, 10 |

The run with 100% was from before the changes for the cold start, so those are not the cause. It and the run with 97% shared their cores with a build. Only the last runs of the first two rows were side by side, and they do not differ.

In the long returns with the compiler held back, decrypting the effects took a third to a half of the core, and the redo ran unoptimised. The table of options had shown the same tails, and we had gone by its medians.
So that change has no gain that we can show, and probably harms the returns that matter. It is reverted.

[Three later runs](figures-of-0.7.md#kills-in-turn) on the idle machine, without those changes, had under 1% late.

**What is left.** The test passes while a return after a drain is shorter than two gaps between kills, and there is little slack. Beyond that it feeds on itself: the gateway that gives the effects is killed, and the others elect, ask again and reload.
The cure is a cheaper return, by less cold code or a state that needs no reload. Ranks only move the time about.

Not tried: the JDK's native reflection, which makes no method handles but is slower for every command, and a hand-written codec for the stored rows.
