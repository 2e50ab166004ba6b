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
Denials have the same size as Knot's. The next steps would be to overlap the index's cache misses across a batch, and to keep the hash of the apex and its wildcard.

## How far the limit is

`bench/signed` now repeats that comparison with real signatures, at the highest rate of one core. It checks every reply's code, and compares 200 replies of each kind with Knot's.
[Its three runs](../docs/performance.md#signed-answers) gave 1.0 to 1.4 times Knot's rate, which is less than the rough figures above. Two shorter runs on a busy machine, with 100,000 names, split the CPU for each answer:

| | gateway, in the kernel | gateway, its own code | half of Knot's total |
|---|---|---|---|
| signed answer | 5.6 to 6.1 µs | 1.1 to 1.9 µs | 4.2 µs |
| NXDOMAIN, NSEC | 6.0 to 6.3 µs | 4.0 to 4.9 µs | 5.3 to 5.6 µs |
| NXDOMAIN, NSEC3 | 6.9 to 7.2 µs | 5.4 to 6.3 µs | 7.8 to 8.0 µs |

So over these sockets a lookup that cost nothing would still miss twice Knot's rate in the first two cases. The steps named above could gain part of the middle column for denials, and were not tried. The target needs a path round the kernel's UDP, with which signed answers have not been measured.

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
