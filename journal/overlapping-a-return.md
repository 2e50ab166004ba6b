# A return's steps, side by side

## The problem

At ten times the size a killed gateway needed [8.8 s](checkpoints-by-change.md#at-ten-times-the-size) to answer from its own table, against a target of 5. It had four cores, and did one thing at a time: 2.5 s for the load, 1.0 for its own effects and 3.5 for a peer's.

We profiled returns of 20 million names, with 20 s of a drain at 4 Mbit/s to fetch. These are seconds of CPU, with no lookups.

| work | s | the limit |
|---|---|---|
| the kernel's zeroing of 1.7 GB of fresh pages | 2.6 to 4.1 | 0.2. On this virtual machine the host must supply each page first. |
| reading and checking the files | 0.6 | 0.3 |
| applying the checkpoint's changes and the effects | 2.3 | 0.5, from two cache misses an entry |
| the store's writes, and keeping the effects | 0.8 | |
| the compilers | 1.7 | |
| TLS | 0.6 | 0.1 |
| reading the state's rows, in code that has yet to run | 0.2 | |

No one of them is most of it, and the largest is not ours to cut. So the steps now overlap.

## What was built

- **The zones load in the background.** The state loop meanwhile redoes the store's writes and asks for a peer's effects. The zones' changes wait for the load, up to a sixteenth of the zones' size. They wait outside the heap, which would not have shrunk again soon.
- **Four writers share a large table** until the draft is adopted, each for a range of hashes. Each reads all the changes and takes its own, which costs a hash for each and saves sorting them.

A damaged file is now found when the draft is finished, not when it is begun. It takes the same way from there.

| also tried or weighed | result |
|---|---|
| parting and joining the table for each stretch | 1 s of CPU in a return, as each time touches all 8,192 shards. The parts now last. |
| mapping the files, which needs no fresh pages | A mapped byte can change after it was checked, which was once a bug. |
| two requests for effects under way | Not built. 20 s of the drain came in 1.4 s, and so before the load had ended. |
| having Jackson look at the stored types early | Not built: all of it is 0.19 s. |
| refusing or dropping lookups until the view, where they are passed to a peer | Passing 50,000 a second takes most of a core. But in cold code a refusal costs over half as much, and silence would cost a stock resolver seconds. Left as it is. |

That return took 4.1 s, on four cores that its peers shared. **Under load, [the day](ten-times-apart.md#on-one-idle-machine) still took 8.7 s,** with a quarter more to catch up with than before.

## An independent check

It edited, hid, removed and added large zones while a gateway was away, killed it early in its return, and damaged its files. Every export equalled its model. It did not try the sweep or a slow network. By reading, it found three things.

- Four writers could each hold a huge name on a small heap. A table with a shard of over 1 MiB now has one.
- The smaller [send buffer](paced-refills.md#effects-had-no-pace) is chosen by one timing of the connection. A busy moment leaves it off, and a path that grows longer keeps it. That is left.
- A draft that is dropped goes on loading beside the next, so the zones can be in memory twice for a while. That is left too.
