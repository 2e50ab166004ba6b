# Do the workers of 0.7 cost more than those of 0.6?

## The problem

In three whole days each at 300,000 lookups a second, a survivor's workers took 116, 111 and 115% of a core in 0.7 (4e555b16f), and 105, 107 and 105 in 0.6 (8884921d). We looked for the change that cost those 8%, to take it out. **We found none that costs so much, and took none out.** A *point* is 1% of a core.

## Runs in turn could not tell

One follower of each build took 120,000 lookups a second in turn, on the same two cores of a busy Intel guest. One build's workers took 140 points and, a few minutes later, 75. The profile's top is `skb_set_owner_w` and the freeing of packets, which wait for another processor's cache. So we guess that the cost follows where the host puts the guest's processors.

The same happens on an idle guest. These two whole days of c4512480a ran one after the other, with seed 7502, at 300,000 a second and `--load-only`. Both passed.

| | a survivor | the workers | their Java | the state loop | `peer-in` | late, % |
|---|---|---|---|---|---|---|
| with no rush | 183 | 122 | 30 | 25 | 11 | 0.88 |
| as it is | 149 | 101 | 22 | 19 | 8 | 0.02 |

Nearly every thread differs by a fifth or more, which is more than we can put down to ranks. The second meets the target of 150, but by luck as far as we know: it had no change that would lower the 166 to 173 of 0.7.

## Each change alone

So two builds ran **at once** on the same two cores, each with half of 120,000 lookups a second, 1% of them misses. The zones had their full size, and there was no drain. Noise then falls on both alike. A cell has the first and the second build's points in 20 s, for two runs. No answer was wrong.
`bench/trial/solo.py` in 1e725a528 is the rig, and that commit has the switches.

| first | second | the workers | the optimising compiler |
|---|---|---|---|
| 0.6 | 0.7 | 50.6 : 47.7, 54.0 : 52.2\* | 3.0 : 2.2, 4.2 : 4.1 |
| 0.7 | with the later mends (a9d8a9de7) | 48.6 : 50.4, 45.4 : 44.7 | 1.4 : 1.7, 0.6 : 2.5 |
| that | with [buffers](cold-frames.md) (1e725a528) | 49.1 : 50.6, 45.2 : 46.0 | 1.7 : 1.8, 0.7 : 0.9 |
| that | with the JVM's usual inlining, as in 0.6 | 50.1 : **47.9**, 45.1 : **44.1** | 3.5 : 10.1, 0.5 : 3.4 |
| | gathering 192 queries and not 384, as in 0.6 | 42.2 : 43.0\*, 43.6 : 44.3\* | 0.8 : 1.6, 0.2 : 1.3 |
| | with no rush | 43.1 : 45.3, 40.4 : 41.0 | 0.8 : 1.7, 0.5 : 1.3 |
| | fetching two cache lines of an entry, as in 0.6 | 40.4 : 41.8, 38.2 : 39.3 | 0.6 : 1.6, 0.7 : 1.5 |

\* The generator fell behind.

From the third row on, the first build had run for longer, and so was further optimised. That may be all of the 2 or 3% by which it usually leads.

- Without a drain, 0.7's workers cost no more than 0.6's, and the mends since have added nothing that shows.
- **Only less inlining costs the workers anything:** 2 to 4%, and perhaps 3 more that the bias hides. In the whole days the compiler had 5 points less, beside the workers' 8 more, so it is our best guess for them. It stays, since the gateway as a whole took 6 points more with the usual inlining in both runs, and [a cold one](cold-frames.md) waits for the compiler.
- The larger gathering saves the workers nothing that shows, and adds about 1 ms to the typical lookup. But it [saves the peer a quarter of its probes](which-seconds-fail.md#the-limit), which this rig does not count.
- The rush costs 0.5 points for its own thread, and the workers nothing. Its rank for the compiler is what ends [a cold storm](cold-frames.md#options). **Whether its other ranks gain anything on a whole day is still not shown.** The days that were to tell had a host that withheld up to 1,468 s of processor time.

The trial gaps behind a card, the earlier compiling of a batch's code and the marks of use were not measured alone.

## What stands in the way

At 300,000 a second the kernel has about four fifths of the workers' time. All of their Java is 22 to 30 points, so it would have to cost almost nothing to take a survivor from 170 to 150. The rest of a gateway is 48 to 61, of which the state loop is 19 to 25.
To judge a difference under a fifth, run both builds at once.
