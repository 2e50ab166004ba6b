# Java's share of a lookup

## The problem and its limit

A worker spends about 1.4 µs of each lookup in Java, beside 6 to 7 µs in the kernel. A bare loop that hashes a name, finds it and copies a reply needs 0.16 µs, though it parses no header or EDNS and has no snapshots, wildcards or cuts. The target is 0.5 µs.

## Each change by itself

`TableBenchmark` with 2 million names, in batches of 32, on one core of a machine whose other cores were busy. Each cell is the best of 35 rounds in five processes, in ns; a process's own best was up to twice that. Each row includes those above it.

| change | 1,000 hot names | Zipf | uniform |
|---|---|---|---|
| before | 342 | 571 | 623 |
| prefetch in passes that do nothing but read | 314 | 500 | 562 |
| find the query's zone once, not in both the prefetch and the walk | 308 | 460 | 515 |
| compress each SOA once, and list the question's suffixes only if a name needs them | 237 | 397 | 462 |
| fold case eight bytes at a time | 217 | 374 | 432 |

The old prefetch did the zone's, the layout's and the shard's arithmetic between two loads, and branched on what it had just read, so few misses overlapped.

A batch with misses in it used to take one `sendmmsg` for each run of replies. It now takes one in all. That was not measured alone: at 1% of misses it saves about two calls in 200 replies.

## On sockets

One gateway on two cores, at 150,000 lookups a second by Zipf with no misses, old and new in turn. The figures are the workers' times for each lookup, by the kernel's ticks.

| | Java, µs | kernel, µs |
|---|---|---|
| 9793e0a | 1.66, 1.51 | 6.66, 6.54 |
| all five changes | 1.43, 1.26 | 6.55, 7.01 |

At 200,000 a second, one run each gave 1.38 and 1.09. So the target is met in the loop and **missed on sockets**, where the same code takes three times as long.
We had expected the loop's third off to carry over as a share, and it carried over as an amount: about 0.25 µs. Our reading, which we did not test, is that the kernel's 6 µs between two lookups push the worker's code and data out of the nearest caches.

## What is left

By `perf` at 200,000 a second, compiled Java is 9% of a worker's samples and the kernel 90%. Of the 9:

| | points | what it is |
|---|---|---|
| `Shard.find` | 1.2 | probably cache misses for aliases' targets, cuts and wildcards, which are not prefetched |
| `Prefetcher.fetch` | 1.1 | the two levels of misses for the name itself |
| the JVM's copying routines | 1.0 | seven small copies for each lookup, two of them between native memory and the heap |
| `Query.parse` | 0.7 | |
| the rest | 5.3 | nothing over 0.5 |

Not tried: parsing and writing in native memory, which would save two of the seven copies. The kernel's share is flat too. Apart from one unlocking function with 6 points, where samples gather because interrupts were off, none of its functions has 2.

Segmentation offload would send many replies to one client port in one pass through the stack. It would flatter our load generator, which has few sockets, and do nothing for 30,000 hosts with random ports, so it was not built.
