# Which names give way at a full resolver

**Problem.** A name's weight was the bit length of its host's count of tickets, and a new name needed a heavier one to push out. Counts only grow, so a full resolver [refused ordinary hosts](bugs/full_resolver_refuses_ordinary_hosts.md). A use counted for nothing.

**Choice.** Three ranks, and within each the longest unused name goes first.

| rank | names |
|---|---|
| flood | those of a host that has asked for about a quarter of the limit, and those that came along with another and were never used |
| ordinary | the rest |
| preloaded | with their targets and related names |

Floods go first, down to a sixteenth of the limit. A new name is refused only if all are preloaded. Rows of format 7 keep their weights until their next use, so nothing is converted.

| option that lost | why |
|---|---|
| Let the 64 weights age. | It needs a clock for each host, and still ranks by who asked, and not by use. |
| No share for floods. | A site behind one cache counts as a flood in the end, and a resolver full of ordinary names would refuse it for good. |
| Let any use lift a name out of a flood. | A report names no host, and a flooding host reads its own names too. |

**Cost.** A host can push out up to a quarter of the names before it counts as a flood, and a sixteenth after that. They are the longest unused.
