# Loading an edited zone file

## Where the work runs

The difference between a file and a zone of two million names takes seconds, so it is worked out on the HTTP
call's thread against a fenced view. The transaction carries that view's chain hash, and is refused if the zone has moved.

At first it was a command of its own (535f16c), applied whole on the state loop. That would have stopped tickets
for as long as a large difference took, and one too large for the heap would have stopped every node at every
start. It is now an ordinary transaction with a base, and so is staged, checked against the heap, and worked
out in the background as any large update is.

## Serials

Raising the serial silently is convenient, and loses data: a file saved before yesterday's dynamic updates would
delete them. So a file with an older serial is refused if it differs. The price is that a second edit of one file
needs a new serial, as it does with other servers.

## What the command sends

The command parses the file, so that `$INCLUDE` works and faults name the operator's own file. It first sent the link's
full-copy encoding (535f16c), which sorts all names. With 2,000,002 names, three gateways, and one run each on a machine whose load was 36 to 53
on 32 cores for the first column and over 80 for the second, so that both are upper bounds:

| step | with the copy encoding | with plain records |
|---|---|---|
| add the zone | 55.6 s | 45.2 s |
| load the same file | 27.5 s | 14.2 s |
| load a file that differs by 1.36 million records | 45.8 s | 43.1 s |

The copy encoding also tied the command to the nodes' build of the codec, so plain records replaced it.
