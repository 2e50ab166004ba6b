# Changes that cost more than their size

## The problem

Commands, pieces and segments were cut by their own bytes. But an edit rewrites all that its name owns. A 29 KB update of the
TTLs of 1,000 large sets exhausted every heap, again at each restart, and 2,000 additions to a set of 64,000 addresses held
the state loop for seconds. `Name.hash` is public and easily inverted, so anyone could also choose names that share one slot: 40,000 such misses put
other hosts' lookups at 2 s, and 1,000 such names in a transaction cost their cube.

## Weighing (342139c)

Only the last option was built. The others were set aside on reasoning.

| option | why not |
|---|---|
| a lower limit on one name's records | Stored zones already pass any useful limit, and a thousand names of 64 KB are as bad. |
| a command stops at a budget, and the rest is proposed again | It is exact. But two commands are in flight, so a deferred RFC 2136 request could be overtaken by its client's next. One transaction would still need cutting. |
| **weigh before proposing, and refuse in the command only as a last resort** | It needs no new command, so it protects a mixed island too. |

A weight is an estimate, as names can grow while a request waits. So a command that reads 64 MiB of held records refuses the rest, alike on every
node. The owner is not the only large name that an edit touches: a new child rewrites its parent's entry, and a target is spelled from a held name.

A replica cannot refuse, and a sender cannot estimate, since the name may have shrunk since. So each commit counts the bytes that it
really read, and history keeps that for the few steps where it matters. Adding it to a block's size would have needed no new key, but it would have
moved block boundaries between versions and made the backlog's reported size wrong.

## Colliding names (342139c)

Keying the whole table's hash would change both formats: a script finds a held name by the top 24 bits of the public hash, so it would need a second index,
and every edit a second cache miss. Instead a shard whose index has 256 full slots in a row is indexed anew by SipHash, in memory only. Ordinary
lookups pay one branch, and tables that are already stored mend as they load. A tag with over 48 names gets a sorted list.

| one run each, on a busy machine | after |
|---|---|
| the 29 KB update | saved in 11 s, in pieces; no gateway stops |
| another zone's update, beside the 2,000 additions | waits 0.1 s |
| the same, beside 1,000 colliding names | waits 0.1 s |
| local lookups' p99, beside 40,000 colliding misses | 9 ms |

## What remains

- Colliding names still share one shard, which cannot split. Lookups do not suffer, but its repacking takes time and heap in proportion.
- One edit of a name of the largest size, 16 MiB, is one step. So is reapplying a staged transaction after a restart.

## Many zones: a miss

100,000 one-record transactions over 40,000 zones take 3.8 times as long as over one (14.9 s against 3.9 for two turns, on a busy machine). The
target is 2. No second design was built. In a profile, 4.0 s were collection pauses, since each zone's new version, head and trie path live until its
next edit and so are copied. The state loop's samples:

| work | one zone | 40,000 |
|---|---|---|
| the transactions | 202 | 229 |
| commits: a history block and a key for each zone | about 5 | 121 |
| the feed's bookkeeping for each zone | under 15 | 88 |
| flushing its rows, and noting the zones' effects | under 10 | 131 |

No one part is half of it. A gain of two needs small zones to share one table, with their heads in it.
