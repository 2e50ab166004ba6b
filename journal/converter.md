# One stored format, a converter, and two programs in one package

## The problem

Version 0.4 read four stored formats, through about 345 tests of a format's number. Every fix had to work beside three old versions, and most switched themselves off there.
With [one set of rules](one-set-of-rules.md), this program cannot replay an old log. Old data must still open whole, and installing a package must stay a job that goes node by node and can be undone.

So the package carries the last program of 0.4. That program runs any old folder, stops the island's log at one entry, and has this one convert the checkpoint.
This file is about the new program's side. [The switch](the-switch.md) is about the old one's.

## Who picks the program

| option | for | against |
|---|---|---|
| The launcher reads the config in bash. | An old node starts no second JVM. | It needs a second TOML parser, for relative paths and every kind of quoting. Each offline command has its config in another place. An empty node cannot ask its peers from bash, so a hand-over from Java is needed anyway. |
| This program starts, reads the config, and replaces itself with the old one (`execv`). | One rule, `LastRelease.owns`, serves `node`, `vouch`, `skip` and `salvage`. The pid stays, so systemd and the lab see one process. | Each start of an old node pays for one short JVM. |

The second won, and the first was not built. A normal start only tests for one file. The launcher's own time, with a stand-in for Java, in three alternate runs of 100 starts:

| launcher | ms a start |
|---|---|
| 0.4.0 | 15.6, 15.2, 15.3 |
| this one | 14.9, 14.7, 14.2 |

That difference is noise.

## Orders to an island that has not been switched

Orders and their replies differ between the versions, and teaching the new commands the old replies would bring the branches back. So the command line hands over too. Three ways were weighed:

- The old server refuses any call that carries a new header. That costs no extra call, but the refusal can come after a command has read its standard input, or in the middle of a large upload.
- A reply that *lacks* a new header means an old server. That covers 0.4.0 too, but any proxy or other server would start the old program.
- The last 0.4 marks its `/healthz`, and a command asks for that first, of all its servers at once. This won. It costs one call, and a paused node does not delay it. `lookup` and `update` are the same in both versions, and skip it.

A gateway that still runs 0.4.0 or earlier is not recognised. The new commands talk to it directly, and work where the calls have not changed.

## The converter

Each subject has one small step. A step reads an untouched copy of the old state, and writes to a second copy. Both copies share the store's tables by hard links, so the second costs almost nothing, and no step depends on which ran before it.

The plan was to rewrite rows only. That would have made each step repeat its subject's encoding of the *new* rows. So there is a second phase, `amend`, in which the real subjects are loaded and a step calls them as a command would.
The price is that a later change to a subject can change what the converter makes. The tests of the steps, on real old rows, are there to notice that.

Tickets are never read, and unchanged zone files are linked. So the time hardly depends on the number of tickets.

## The time at full size

`bench/misses` on 0.4.0 made an island of three with 2 million remote names and 978,000 open tickets. It could not make 10 million in the time at hand.
So for the second row, each row of the five large tables of tickets and awaited names was copied nine times into a table that nothing reads. That gives the digest and the disk the work of 10 million tickets, and tests nothing else about them.

All three members shared four cores of a 32-core machine whose load was about 50. A client asked each node for a local name 20 times a second, and for an update and a ticket 3 times. The gaps are the longest times in which no node gave one. Each row is one run.

| state | folder | digest of the final state | conversion | gap in lookups | gap in updates | gap in tickets | the whole command |
|---|---|---|---|---|---|---|---|
| 978,000 tickets | 0.45 GB | 2.4 s | 3.4 s | 2.2 s | 9.5 s | 9.3 s | 19 s |
| the rows of 10 million | 1.5 GB | 18.5 s | 3.5 s | 2.1 s | 24.8 s | 24.4 s | 54 s |

The guess was that conversion would be the wait. It is the digest, by which the old members make sure that they convert the same state. The converter alone, on two cores, took 1.9, 2.3 and 2.6 s for the first row, and 450 MB of memory.
A tiny island's took 1.0 to 1.8 s, so most of that is a JVM starting.

## Building the old program

No binary is committed. `bin/release` builds a commit from the history into `~/.cache`, once for all checkouts, and the tests get their old releases in the same way. Before, each checkout built each of them under its own `target/`.

The package links the libraries that both programs share. But they now use different versions of RocksDB, whose jar is 92 MB, so the archive is 222 MB where one program's jars are 105 MB.
Running the old program on the new library would save that. It was not done: the old program must write files that 0.4.0 can still open, and should run as it was tested.

## What went wrong

- **An empty relay has nobody to ask.** The first lab that the old program founded through the new launcher came up with its relay already switched, since a relay's folder starts empty. Such a lab now passes its choice on to its processes.
  A real relay that loses its data before the switch has the same trouble. Its links then pause under an alarm, and the manual gives the one command that keeps it on 0.4. Asking over the link would need both link versions in one program.
- **The mark can be lost.** If only `format-5` is missing, the old program is started on new data. Raising the manifest's version would have shown that, but the converter would then need a second reader of manifests.
  The last 0.4 writes the mark again when it meets format 5, which also covers a crash between a restore's last rename and its mark.
- **The rich sample's addresses.** A log holds its members' addresses for good, and a lab's ports are random, so a stored lab of three could collide with a running one. The sample is founded on 127.4.0.1, where no other lab listens.
  Its first runs failed because the relay kept data from before that founding, and told the islands of a later epoch.
- **A count that raced.** A test expected a switched island to have requested exactly the names that it had before. It asks for all of them again, and a backup could come before or after that.
