# The cost of a small log entry

Under the history checker's load, a gateway on two slow cores [could barely catch up](history-checker.md#why-a-gateway-stayed-behind). We expected a
fixed cost in each entry: a commit of the store, a snapshot, a listener that visits everything. The profile had none. Finishing an entry and its view was 11% of the
loop, and checkpoints took 1% of a core. The rest was spread over code that runs a few hundred times a second, in the first compiler's form and probably from cold caches.

| found | share | change |
|---|---|---|
| Feed letters: a committed one planned the next at once, 27 a second | 55% of the commands' time, at both ends | A subscriber that has been sent everything rests 250 ms (4961299). All rests end together, so letters are still shared. |
| Decoding commands: Jackson adapts a method handle for each record | 14% of the loop | Plain reflection and kept readers (35eea0e) made it 9%. A second decoder for the commonest commands might save 5% more, and was not built. |
| Reading back a log entry that was just written | 4 to 5% | The store remembers its last small writes (0434ab5). |

The checker's writers wait for their replies, so a faster island gets more work, and the loop's share of a core hardly moves. The figures are
therefore for each update saved. They are a Tharsis follower's, in two alternating runs at 3,000 lookups a second, with the whole lab on eight cores.

| | 0.1.0 | 7a9e15e |
|---|---|---|
| µs of the loop an update, first 20 s | 2,160 to 2,670 | 1,650 to 1,970 |
| the same, from 30 to 45 s | 1,310 to 1,360 | 1,030 to 1,070 |
| µs an entry then | 800 to 830 | 770 to 810 |
| % of a core then: the loop, `peer-in` | 22, 15 | 19, 18 |
| catching up after a pause of 2.5 s, six times: s | 0.6 to 1.6, median 1.1 | 0.4 to 1.3, median 0.5 |

The gain is mostly in fewer entries, and those of letters. The later commit has other changes too, and the rise of `peer-in` was not traced.

## Flags

Two followers of one island ran with different flags, once each, on 0.1.0. The change in the loop's time an entry:

| | first 20 s | later | after a pause |
|---|---|---|---|
| the usual thresholds for the optimising compiler | -9% | -19% | -35% |
| the first compiler alone, which then counts nothing | -21% | -16% | -21% |
| huge pages for the heap and the code | +4% | -8% | -12% |
| the usual inlining, and native reflection (on the later code) | -3% | -2% | none |

The first cost the compiler 12 to 17% of a core more throughout, which is more than it saved. The second would leave lookups unoptimised.

## RFC 2136 updates are slower than once measured

A commit before 0.1.0 gave 36,700 to 45,200 a second. 0.1.0 gave 12,100 with the whole lab on eight cores, so we blamed that layout. But 7d47cf2 gave 11,700 to 14,700 on all 32
cores of an idle guest. The cause is not known.

## Releasing history

Under heavy updates each log entry released about one block, with two scans among keys just deleted: a seventh of the state thread. Releasing in larger steps
would have changed what is stored, and so needed a format. Instead one pair of scans reads 256 blocks ahead. In a test, 700 commits and releases make 10 scans.
The thread was not profiled again.
