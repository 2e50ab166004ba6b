# Comparing the members' states

## The problem

On 9793e0a a follower that restarted inside a large transaction refused the rest of it, and then served other contents at the same serial, with no alarm.
A command may read at most 64 MiB of held names. A node that had restarted applied the staged pieces again inside the next command, and that work counted against the limit.
The other nodes still had their draft, and so stayed under it.

The mend is that replaying costs the command nothing. One case keeps the old rule in format 2: when another draft has overtaken the staged one, every node of 9793e0a replays and counts,
so a newer node must too.

The larger problem was that nothing could have noticed. The simulation compares stores at its end, but it has no transaction that large.

## The search for more

We read the commands of every subject for results that depend on a cache, a restart, the heap, the locale or the order of a hash map.

| finding | what was done |
|---|---|
| `%d` gave the machine's own digits in three record types, and in refusals, some of which are stored. | The program sets the root locale first of all. A lint would have meant going through 126 calls, and would not have reached libraries. |
| A half-staged partial replica's draft was kept by its apex, and its stored sections by origin and apex. A move in between would part a restarted node from the others. | The draft now remembers its origin. |
| A feed stored the text of any exception, which the JIT may drop. | From format 3 it stores only its own words. |
| Some commands store what zstd packs. | A test pins its output, so that an upgrade of the library cannot pass unseen. |

The heap's size is read only before a command is proposed. As a check on the reading, a scratch copy of the simulation had followers flush and reload every subject after each third entry,
and compared digests twice a second. None of 500 seeds showed a difference.

## What to digest

| option | verdict |
|---|---|
| The zones' heads alone | They would have shown this fault, but they say what a node meant to write, and not what it holds. They leave out tickets and partial replicas. |
| A running hash of all writes | Subjects flush at different moments on different nodes, so the writes differ while the contents are equal. It also costs every edit, and misses bad memory. |
| A sum over all rows, kept up at each write | It needs the old value of every row that is overwritten or deleted, and a range deletion has no cheap answer. |
| All of a checkpoint, at an agreed position | The cost follows the size of the state, and each node would have to write a checkpoint that it does not need. |
| **A bounded slice of a snapshot, at a log entry** | Chosen. It reads what is really there, adds nothing to an edit, and needs no write-ahead log. |

Each table has its own cursor. With one cursor for the whole store, the small tables, in which most faults end up, would be read once in hours. Now they are read each time.
Slices of a zone go by the names' hashes, and not by shards, since nodes split their shards at different moments.

The entry belongs to no session, and digests travel as peer messages. As commands they would have cost an entry for each member, and a node whose session rows had gone wrong would ignore them.

## What it costs

One run on a busy machine, in CPU time of the background thread, once warm. The store had 30 million rows in three tables, shaped like 10 million tickets, and 120 MB of large values.

| part | for each comparison |
|---|---|
| a slice of 2 million names | 10 to 18 ms |
| a slice of 20 million names | 10 to 12 ms |
| a slice of the store | 21 to 28 ms |
| taking the store's snapshot, on the state loop | 21 to 30 µs |

So at full size the rule of 0.5% gives a comparison about every 8 s, and the rule for an idle island one every 80 s. By calculation, a pass over 10 million tickets then takes about 3 hours, or a day when idle.

## Who is wrong

Only a majority for one whole digest outvotes a node. Voting part by part looks finer, but two nodes of three could then each lose one part and both leave.
For the same reason a node leaves only while the others are a running majority, and a slice is repeated until all who speak agree on it.

Stores of an island that was upgraded from format 1 may all differ harmlessly: that version wrote no surcharges, for example. A list of tables to ignore would have hidden real faults in them for ever.
Instead, if all have spoken and their zones are equal, one node that stands alone is refilled. That always merges two groups, so it ends. A rolling upgrade of two islands of three from 9793e0a,
under updates and misses, left no difference.

A refill uses the path for an untrusted folder, although the log is sound. Replacing only the state would keep the node voting, but would be a second way to recover, with its own crash states.

## A copy is no second opinion

A returning node takes the leader's effects or checkpoint. If the leader had gone astray, the two then outvoted the third, which gave up the only right state.
The likely way there needs no bad luck: with one member down the other two dispute, and the alarm tells the operator to start the third.

| option | verdict |
|---|---|
| Give only effects that a comparison has covered | Every return would apply several seconds of a busy log itself, which effects exist to avoid. It does nothing for an empty folder. |
| Compare all of the state before giving any | That takes hours at full size, and cannot be done while only one other member is up. |
| **Give no effects during a dispute, and let a copy say that it is one** | Chosen. The first lets the returning node settle the dispute. The second leaves an alarm where nothing can settle it. |

The mark is in the data folder, since a restart would otherwise make a copy an original. It lasts for one pass over the zones' slices, because the first comparison may not reach the wrong record.
The price is that a member which strays in that time may raise `members-differ` and not be refilled. Differences in the store alone are still judged by numbers: the tie of an upgraded island is broken by making copies, and would never end otherwise.

## What went wrong

- The leader first logged a new comparison each second until it had applied one. A leader with a slow command then kept its log growing, looked slower than its followers, and handed over. It now has one under way at most.
- A node that has left the log still answers lookups, which is right for a full disk. And the fence ignores a view that is no newer than its last, so the refilled view would never have replaced the wrong one.
  The fence now withholds all views up to a position, and each comparison makes a new view.
- The extra entries took an old test's log past 16, where Raft notes what is committed. A node that then restarted without a majority held an update for ever, since its patience ran only once it had applied
  all that was committed, and for that it waited for a leader. The fault was there before. The time now also runs while the node cannot go on.

1,000 seeds of the simulation raised no false alarm.

## Not done

- An island of one compares nothing. It could check its whole zones against the digests in their heads.
- What a leader sent to other islands before it was outvoted is not taken back.
- A leader whose store alone has gone astray, and a copy of it, still outvote the third member.
