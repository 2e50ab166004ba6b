# DNSSEC proofs

A gateway held a signed zone's signatures and gave them only when asked by type, so Unbound and `delv` rejected every name. Signatures are easy, since they lie in the name's own entry.
Denials are not: they need the name before a given one, and the [zone table](zone-table.md) is a hash table.

## The ordered index

| option | why not, or what it costs |
|---|---|
| order the whole table | Every zone would pay, and a lookup would no longer be one probe. Not built. |
| a sorted array for each version | An edit would copy it. Not built. |
| store the index in the table | It changes the stored format, and needs a converter for something that follows from the records. Not built. |
| a library's persistent set | It has several objects for each key, and a search needs a key object. Not built. |
| an immutable B+ tree of packed pages, made again at load | Chosen. A start must read each signed zone once. |

Changes reach a table by four ways: `put`, a draft, the redoing of saved changes, and a builder. All four end in `TableWriter.write`, so the index is kept there, and a frozen table carries its root.
Taking a draft back and tidying then needed a line each, or none. Keys are written so that their bytes sort as DNSSEC sorts names. An NSEC3 key starts with its salt and iterations, so two chains can stand side by side while a signer changes them.

The first tree unpacked each page on the path into a list (the commit "Give signatures and proofs of absence to queries with DO"). We guessed 10 µs for renewing a name's signatures, and measured 25 to 28. Splicing the bytes of the leaf, and sharing the keys of the pages above, gave 6 to 9.

## Costs

Zones of 200,000 names with one address each, signatures of 64 random bytes, and uniform queries. The machine had a load of over 50 on 32 cores, so all figures are CPU time, and rough. The scripts were not kept.

One thread without sockets, the best of 5 to 20 passes in each run:

| | before | after |
|---|---|---|
| unsigned, a name that exists (three runs, with and without DO) | 169 to 397 ns | 181 to 333 ns |
| unsigned, NXDOMAIN | 119 to 141 ns | 126 to 132 ns |
| unsigned, an edit | 1.2 to 1.7 µs | 1.2 to 1.5 µs |
| signed answer with DO | | 0.5 to 0.7 µs |
| NXDOMAIN with NSEC; with NSEC3 | | 1.6 to 2.4 µs; 2.8 to 3.5 µs |
| renewing one name's signatures | 1.4 to 3.0 µs | 5.8 to 9.3 µs |
| loading in a cold JVM, NSEC; NSEC3 | 0.2 s; 0.3 s | 0.7 to 0.9 s; 1.2 to 1.4 s |
| heap, beside a table of 54 MB (NSEC); of 63 MB (NSEC3) | 0 | 8 MB; 22 MB |

No lookup in a whole zone allocated anything. Over UDP on loopback, the whole server's CPU for each answer, in three alternating runs after one to warm up:

| | gateway | Knot 3.2.6 |
|---|---|---|
| signed answer | 4.9 to 5.7 µs | 7.3 to 9.0 µs |
| NXDOMAIN, NSEC | 6.5 to 8.0 µs | 8.1 to 10.0 µs |
| NXDOMAIN, NSEC3 | 9.2 to 9.9 µs | 11.8 to 13.2 µs |

That is 1.1 to 1.7 times Knot's rate for each core. The target was twice, and is missed. Most of each answer is spent outside the lookup, and our signed answer has 318 bytes to Knot's 171, because of the SOA and its signature.
Denials have the same size as Knot's.

## How far the limit is

`bench/signed` repeats that comparison with real signatures, at the highest rate of one core. It checks every reply's code, and compares 200 replies of each kind with Knot's.
Its first three runs gave 1.0 to 1.4 times Knot's rate, which is less than the rough figures above. Two shorter runs on a busy machine, with 100,000 names, split the CPU for each answer:

| | gateway, in the kernel | gateway, its own code | half of Knot's total |
|---|---|---|---|
| signed answer | 5.6 to 6.1 µs | 1.1 to 1.9 µs | 4.2 µs |
| NXDOMAIN, NSEC | 6.0 to 6.3 µs | 4.0 to 4.9 µs | 5.3 to 5.6 µs |
| NXDOMAIN, NSEC3 | 6.9 to 7.2 µs | 5.4 to 6.3 µs | 7.8 to 8.0 µs |

So over these sockets, a lookup that cost nothing would still miss twice Knot's rate in the first two cases. A bare echo, which the benchmark now runs too, bears that out: it reaches 1.4 to 1.9 times Knot there, and 2.1 to 3.5 times for NSEC3.

## Making denials cheaper

By `perf`, Java had 13% of the core for signed answers, 34% for NSEC denials and 46% for NSEC3. Searching the index took 11 and 14 points of that, and reading the entries 6. Both mostly wait for memory.

These are nanoseconds of one thread's CPU, without sockets, in batches of 48. The builds took turns in one JVM every 10,000 queries, and all gave the same replies to 500,000 queries of each kind. The machine was busy, and the script was not kept.

| change, on top of the last | NSEC, before | after | NSEC3, before | after |
|---|---|---|---|---|
| keep the owners of recent proofs, so that the encloser and its wildcard need no hash and no search; fetch six cache lines of a signed entry; base 32 by a table | 2,659, 2,031, 1,816 | 2,630, 1,998, 1,778 | 3,881, 3,480, 2,833 | 3,048, 2,715, 2,198 |
| run a batch's searches in step, and then fetch their entries together | 2,630, 1,998, 1,778 | 2,170, 1,588, 1,387 | 3,048, 2,715, 2,198 | 2,412, 2,077, 1,690 |
| no branch on a comparison's result | 1,544, 1,759, 1,799 | 1,399, 1,586, 1,608 | 2,571, 2,183, 2,212 | 2,437, 2,115, 2,100 |
| match labels with `Arrays.equals` when compressing (lost) | 1,399, 1,586, 1,608 | 1,537, 1,716, 1,728 | 2,437, 2,115, 2,100 | 2,527, 2,119, 2,131 |

| all that was kept | before | after |
|---|---|---|
| NXDOMAIN, NSEC | 2,308, 2,284, 2,233 | 1,777, 1,766, 1,767 |
| NXDOMAIN, NSEC3 | 3,123, 3,691, 3,856 | 1,730, 2,086, 2,219 |
| an absent type by Zipf, NSEC3 | 1,805, 1,737, 1,752 | 1,437, 1,375, 1,409 |
| a signed answer | 429, 431, 444 | **438, 445, 457** |
| an unsigned answer | 322, 309, 290 | 316, 308, 285 |
| an unsigned NXDOMAIN | 244, 255, 241 | 239, 252, 239 |
| renewing a name's signatures | 6,270, 5,680, 5,980 | **6,320, 5,950, 6,080** |

A signed answer pays about 10 ns, as its entry is read once more to see that it needs no proof. A signed edit gained only a counter, which numbers the versions so that a kept result is never used for another. It measured 1 to 5% slower all the same. Unsigned edits run no new code.

Two ways were not built. A fixed-size head of each key in its page would make a search cheaper, but every edit would pay for it. Sending several replies as one segmented datagram would spare the kernel,
but only when they have one size and go to one port, which is true of `dnsperf` and of no resolver.

On real processes, with the old build taking turns, in thousands a second. [The manual](figures-of-0.5-and-0.6.md#signed-answers) has Knot and the echo from the same runs.

| | sockets, before | after | AF_XDP, before | after |
|---|---|---|---|---|
| a signed answer | 139, 107, 109 | 119, 118, 115 | 189, 175, 178 | 186, 181, 171 |
| NSEC | 72, 80, 84 | 75, 84, 83 | 110, 81, 74 | 108, 123, 120 |
| NSEC3 | 64, 78, 61 | 69, 100, 87 | 68, 63, 61 | 95, 100, 92 |

For NSEC on sockets, the gain is lost in the noise. A denial there still takes 3 to 8 µs more than the echo's reply, and a signed answer 1 to 2.

An NSEC3 denial has about 770 bytes, and AF_XDP left replies of over 548 to the socket. Those of up to 1,232 now leave as frames too, allowing fragments and with a random ID.
With 50,000 names, that took NSEC3 from 1.6, 1.6 and 2.1 times Knot's rate to 2.0, 2.0 and 2.3, in separate runs. It locks 0.6 MiB more for each queue, and such a reply no longer obeys the MTU of a route.

## A cold gateway

We took a few seconds of full load for a warm-up. But lookups outrank the optimising compiler, so on one full core it hardly runs: in one trial it waited 16 s for 1.9 s of CPU.
A signed answer by AF_XDP then cost 14 µs, against 4 to 5 once compiled. The benchmark now loads a gateway in bursts, and waits until it is idle.

These ran before that was understood, with three `dnsperf` processes, on an otherwise idle guest whose host withheld about a fifth of its time. They are times Knot's rate.

| | sockets, before | after | AF_XDP, before | after |
|---|---|---|---|---|
| a signed answer | 1.2, 1.3, 1.3 | 1.1, 1.4, 1.4 | 0.8, 0.9, 1.2 | 1.1, 1.7, 1.7 |
| NSEC | 0.9, 1.1, 1.1 | 0.8, 1.0, 1.1 | 1.2, 1.8, 1.6 | 1.2, 2.1, 1.5 |
| NSEC3 | 0.9, 1.0, 1.0 | 1.1, 1.1, 1.3 | 1.2, 1.1, 1.4 | 1.8, 1.7, 1.8 |

## What the validators showed

`ValidatorsIT` asks over 400 questions of zones with NSEC, NSEC3 and opt-out. Two cases differ, and the test leaves each out of one comparison:

- Where a wildcard is an empty non-terminal, Knot gives only the NSEC that covers the name. We also give the one that shows the wildcard to be empty. Both validators accept ours.
- Unbound 1.17 fails a query of type CNAME below a DNAME, since it looks for a signature on the made-up CNAME. Our sections equal Knot's there, and `delv` accepts them.

The SOA that we add to each answer comes with its signature, which is the first thing to go when a reply is too large (RFC 4035, 3.1.1).
A large entry is read in excerpts, and its signatures together can overflow a reply that needs only one. So the excerpt treats those of each type as a set.

## Names that are fetched

A partial replica has no chain. Holding NSEC owners as names of their own would have made a proof depend on which names survive eviction. Instead the origin wraps each verdict's proofs in records of a meta type, so they are stored, hashed, sealed and dropped with it.
The price is that neighbours each carry the same NSEC, and that a name of an NSEC zone carries its own twice. The origin watches the owners of those records: a new link always changes the one before it. A change of chain has every subscription looked at again.

The SOA's signature changes with each serial, so putting it in each verdict would have sent every name again each time. It comes with the apex, which is sent along like an alias's target and brings the keys too.
The whole apex, keys included, is then sent again with each serial. That cost on the link has not been measured.

An NSEC3 owner has an entry but does not exist to a lookup. The first version asked the table whether a held name exists, and so did not watch the wildcard that answers for such a name. Both now use one function.

## The alarm

The index also has each name's first expiry, so the zone's first is its lowest key, and no thread has to scan for it.
An alarm for any expiry that falls between two contacts would stand for ever on a link with daily passes, though the signer renews weeks ahead. So it is raised only when signatures made three days from now would arrive too late.
On a link that is always up, that would still ring three days before each expiry, so a signer is given until an hour or two before it.
