# Cheaper returns

## The problem

A killed gateway needed 4.4 to 4.9 s to answer from its own view, against a limit of about 1.5, and [kills in turn](returns-on-one-core.md) failed whenever a return outlasted two of them.
Ranks had only moved the time about, so we looked for work to remove.

**How we measured.** Three rigs ran real gateways: the record of kills in turn, on one core each; a copy of the worst day's folders from just before the dead gateway starts, on two; and an idle island of `examples/small.toml`, on one.
The guest was shared. The same warm-up took 130 to 440 ms of CPU from one start to the next, so we ran the builds in turn, and compared runs whose main thread had taken about as long. Differences under a tenth mean little.

## Where a return goes

Milliseconds of CPU until the gateway answers from its own view. The worst day's columns are single runs, and the later one is among the best.

| thread | the worst day, two cores: before | after | kills in turn, one core: before, under a profiler | after, without |
|---|---|---|---|---|
| loading the zones and redoing their changes | 2,730 | 1,890 | | |
| the state loop | 1,540 | 1,220 | 840 | 470 to 600 |
| peers' connections and the log | 1,530 | 940 | 790 | 520 to 630 |
| the quick compiler | 1,290 | 860 | 1,500 | 910 to 980 |
| the optimising compiler | 780 | 610 | 460 | 285 |
| main: the JVM, the config and the ports | 720 | 580 | 1,180 | 630 to 735 |
| refusing and passing lookups | | | 1,010 | 720 to 890 |
| all; of which the kernel | 9,460; 1,790 | 6,710; 1,600 | | |
| seconds | 5.2 | 3.9 | | |

## What was kept

| change | how we knew | what it gains |
|---|---|---|
| **Ask again once a peer has accepted the new run** (6619f2f7) | A trace of an idle return had 0.45 s in which nothing happened. | An idle gateway counts after 1.45 s, not 1.90. |
| **Our own binding of records to CBOR** (62033e75) | Jackson's first look at each type took 540 ms on one core, before any compiling of it. | The worst day: 9.5 s of CPU to 8.5. |
| **Compile the cipher at the start** | Decrypting 200 MB of effects took 380 ms, most of it before the optimising compiler had come to AES. | 90 ms. |
| **A few small methods reach the zones' memory,** and the quick compiler inlines only 12 bytes (ed73a5ea) | It made 44 KB of slow code of one method, and a third of the redo ran in such code. | 8.4 s of CPU to 7.2. The flag alone gained nothing. |
| **One loader on two cores** (12c27b2e) | Two starved the compiler, and wrote the same counters. | Loading: 2.8 s of CPU to 1.9 or 2.0. |
| Hash each name once, not once for each of four writers | 460 ms | Under 150 ms. |
| The start-up cache stays at its address, and no thread replays profiles | 8,000 page faults, and a thread with nothing to do | About 70 ms. The classes' addresses are no longer random. |
| Reflection generates no classes; Jetty starts no JMX; effects stay in their message | 50 to 120 ms each | Not timed apart. |
| A chunk of a checkpoint is left to the raft loop's thread | At ten times the size, the thread that decrypts was the limit of a refill. | That thread takes 940 ms for 370 MiB, not 1,340. At that size the pace is the limit, so the copy was no quicker. |
| One search for routes in a batch of misses | It was a third of a cold ticket loop's work. | A cold island's first tickets took 0.5, 0.9 and 1.4 s, against 1.4 and 1.7. |

### The wait

A peer drops the messages of a gateway that has started again, until that has shown its descent from the last run. So the first questions for a floor and for effects were always lost, and were repeated at the next tick, 0.5 s later.
The gateway's first reply to the leader was lost too, and the leader then waited out its pause for a silent follower. Both ends now go on as soon as the descent is shown. No message has changed.
Profiles of the CPU had hidden this for three releases, since under load other threads fill the gap.

### The codec

Jackson's parser and generator stay, and so do its annotations. What goes is the mapper, which examines a class in 5 to 10 ms of cold code and then makes method handles for each field.
Rows are signed and compared between gateways, so the bytes must be the same. `CborLikeJacksonTest` makes up values of every stored type, and requires the mapper's bytes, and its values with any field missing, null or added.

That test corrected two of our beliefs: an absent number is read as zero, and one record carries a tag without an interface. It could not find a type that we had left off its list, a row with a path that only a salvage reads. A list of every call's static type did.
A comparison with the pinned releases' classes found no field whose change of type needs the mapper's coercions, so those are gone.

It costs something once warm. A feed's row of 482 bytes is written in 2.6 µs and read in 4.5, where the mapper took 1.3 and 2.3. For a small record it is 0.25 and 0.5 µs, against 0.16 and 0.33.
Generated code would have both gains, but most stored records are private to their classes.

## What lost

| option | result |
|---|---|
| Profiles in the start-up cache, recorded at our own thresholds, or with no optimising compiler | We hoped for the quick compiler's cheaper second tier, since JDK 25.0.3 no longer compiles eagerly. The compilers took 1.8 and 2.0 s, against 1.3, and the view came after 4.7 and 4.8 s, against 4.2. |
| More classes in the rehearsal | Not built. Loading classes was 10 to 20 ms of a return, and linking lambdas 60. |
| Three or five times the counts for the quick compiler | It saves a quarter to a third of that compiler's time, and the interpreter takes most of it back. |
| Twenty times the counts for packages that only a start uses | No change. |
| Optimise the small methods before the zones load (bef63462) | No gain that showed. |
| The optimising compiler first while zones load (3e6e0362) | A load by itself took 1.2 s, not 1.65. A whole return gained nothing. |
| Loaders of ordinary priority | Between two loaders and one. |

## The last runs

These ran on seven cores of a guest whose load was 30 to 64, so they are not those of an idle machine. The later build also has [the pace of the slowest](pace-of-the-slowest.md).

| | before | after |
|---|---|---|
| the worst day's return, in turn, s | 5.6, 4.6, 6.8 | 4.3, 4.7, 4.2 |
| its CPU, s; and its main thread's, which shows how slow the guest was | 9.9, 8.0, 12.7; 0.87, 0.63, 1.27 | 7.7, 8.2, 7.2; 0.54, 0.79, 0.60 |
| kills in turn: late in the worst judged 10 s, % | 22 | **3.6**, 0.18, and 1.03 with no verdict |
| the same: late in the first 10 s, % | 1.5 | 0.52, **3.3**, **3.2** |
| `cold_gateways_miss_lookups` | | **1.01% late, and 124 refused** |

**All three targets are missed.** At an equal speed of the guest, a return is only a tenth to a fifth quicker, so the gains above do not add up: each was taken from a few noisy runs. Nothing was run at ten times the size.

## What stands in the way

**A cold start.** The first lookups set off a storm of retries in some runs and not in others, and it ends within a second. The refusals come from misses.
The cold ticket loop gets a sixth of the core, so the first tickets take about a second. Each retry of a miss counts among the 2,048 that may wait, and the rest get SERVFAIL. Counting a miss once, however often it is repeated, has not been tried.

**A return.** The worst day's gateway has missed 2.4 million edits. Both its cores are full from the first second, with about 7 s of work, so 3 s needs another quarter removed, and no part is that large.

- The redo is about 0.6 µs an entry, mostly cache misses and the repacking of shards that fill up.
- The kernel takes 1.6 s, much of it for fresh pages: 500 MB of memory, and the files of history and effects.
- The compilers take 1.5 s. JDK 25 keeps no compiled code in its cache.
- The checkpoint opens 0.85 s after the start, of which the JVM's own start is a quarter.

On one core the quick compiler still takes 15 to 20% for the first dozen seconds. Java generates about 400 classes in a return, many for records' `equals` and `hashCode`, which the cache cannot hold.
