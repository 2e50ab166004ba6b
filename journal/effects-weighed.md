# Effects, against a replay and a fetch

## The question

[Effects](returning.md) cost about a thousand lines and some CPU for every entry. With [cheaper edits](cost-of-an-edit.md), a plain replay of the log, or a copy of a peer's changed files, might bring a gateway back as soon.
The target is an answer from its own table within 3 s.

## The trial (96ccaa56)

Four labs ran side by side on an idle machine of 32 processors, three times, with their places drawn anew. Each had three gateways of two cores, at full size with seed 77, under 20,000 lookups a second.
A follower was away for 15 s twice and then for 5 s. The last return of most runs without effects came after the drain had ended. No answer was wrong, and the generator kept up.

| | after 15 s, s | after 5 s, s | a bystander's state loop, % of a core | its checkpoints | all its CPU | bytes for an edit |
|---|---|---|---|---|---|---|
| before (330753c6) | 4.6, 4.7, 4.7, 5.1, 5.2, 6.4 | 3.0, 3.4, 3.5 | 17.4 to 18.4 | 3.2 to 3.7 | 60.9 to 63.4 | 575 to 579 |
| **effects, with filed history** | 4.1, 4.2, 4.6, 4.7, 5.1, 5.8 | 3.0, 4.2, 5.1 | 15.9 to 17.0 | 1.7 to 2.6 | 56.7 to 58.9 | 264 to 265 |
| fetch a new checkpoint, linking the files that are equal | 5.8, 5.8, 6.2, 6.7, 7.1, 8.0 | 4.6, 5.5, 5.6 | 15.0 to 15.5 | 8.1 to 8.2 | 62.7 to 63.9 | 808 to 836 |
| replay the log | 6.7, 8.1, 8.8, 9.4, 12.4, 14.7 | 5.9, 6.7, 9.3 | 13.6 to 14.4 | 8.0 to 8.5 | 60.7 to 62.7 | 917 to 920 |

The last two were meant to write as many checkpoints as the second. By a mistake in a unit they wrote one whenever their tenth of the time allowed.
So their last three columns are too high, and the replay had less to do than it should have. It lost all the same.

Effects stay. They cost the state loop about one point, and save 2 s over a fetch and 4 s over a replay. A fetch also grows with the state, and not with the time away.

## The target is missed

A return uses 7 to 8 s of CPU on two cores.

| | s of CPU |
|---|---|
| the state loop | 1.8 to 2.4 |
| the compilers | 2.2 to 2.5 |
| passing lookups to a peer | 1.1 to 1.3 |
| the main thread, with the start of HTTP | 0.8 to 0.9 |
| reading from peers | 0.7 to 0.8 |

We had taken history for most of what a return redoes, and meant to redo the zones first. History is two thirds of the bytes, but once it is filed it is under a sixth of the state loop's redoing.
The zones are half, and the store's small rows, mostly tickets, a quarter. So a view before the store has caught up was not built. With a state loop that took no time, a return would still need about 2.7 s.

| change | seen |
|---|---|
| A peer's effects are redone in runs of 12 MiB or more, and the island's keys are not parsed at each reload. | Reloading had been 645 of the 1,637 ms that a peer's effects took in one profile. It was under 110 of 549 in a later one. |
| The node's own effects are redone in runs of 48 MiB, since the checkpoint's view kept every shard that they replaced. | A peak of 563 MiB after 45 s of effects, against 607 and 615. |

Rarer checkpoints took back what the rest gained: the node has more of its own effects to redo, and the returns after 5 s got worse.

Still to try: compiled code in the start-up cache, which Java 25 lacks; passing lookups on in batches; and rebuilding each shard once from all its entries, in place of repacking it again and again.
