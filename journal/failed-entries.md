# A log entry that fails

## The problem

A command that threw halted every gateway, and again at each start, since each replays the same log. `salvage` threw too. Bounding each
known cause does not cover the next one. We wanted a command that fails to change nothing, on every node alike.

## Undoing

| option | verdict |
|---|---|
| Catch the exception and go on | The store, the zones and a dozen subjects' memory are half changed. |
| An undo log in the store, a kept snapshot of the zones, and `reload` | Not built. Subjects buffer the effects of earlier commands in memory, so each would have to flush before every command. Every command would pay, and each new subject could get it wrong. |
| Restore the last checkpoint and replay up to the entry | Chosen. It is the code of a restart, covers all state, and costs nothing until something fails. The fence ignores older views, so lookups go on. |

The price is a restore and a replay for each failure, and all waiting commands fail as unavailable. A leader's chore would propose the same command at once,
so its kind is refused for nine times as long as the failure cost. The whole entry goes, with its session: a failure in `finishEntry` belongs to no one command, and a node's
commands must apply as a prefix of those proposed.

## Alike

Skipping whatever throws is wrong. A failure may be one node's alone: a listener that only the leader has, a stack, a damaged page. That node would
serve other data than its peers for good. So verdicts go through the log, which also keeps them for a node that replays later.

| first thought | what was wrong with it |
|---|---|
| A majority of failures decides | Two passing faults, months apart, on replays of one entry, would overrule what clients had been told. So a node that applied the entry says so, and that is final if it comes first. For 2 s it takes every voter's failure. |
| Any node that fails may vote | A new version with a bug fails on the replay of an acknowledged entry on every node, and would drop it. So a node votes only on entries that came after its start. The rest needs `interisland skip`. |
| The operator may skip any entry | A mistyped position dropped saved updates, and their serials were used again. The log now notes about once a second how far the node has applied, and `skip` refuses up to there. |
| Gate the verdict on format 2 | The format cannot rise past the entry. It is written unless a running peer reads only format 1. |

What remains: a node that applied the entry and was cut off for those 2 s, while a majority failed, is overruled. A ticket that it issued from that entry is lost.
The heap running out still ends the process, so that case is the operator's too.

## Shown or skipped, never both

A restart can make a minority show a view that it alone has built. A second reading said that on an island of five, three others could then skip an entry in it. No seed had done so,
but `FailedCommandTest.anUpdateThatAMinorityHasShownIsNeverSkipped` does on 7845424e: the name is answered, and later it is gone.

| option | verdict |
|---|---|
| Show only what a majority has built | Tried, by giving no floor in that case. `FenceTest` failed at once: one view and one floor must be enough to answer. |
| Skip only if every member fails | Not built. With one gateway down, any such bug would stop updates until an operator came. |
| The restarted gateway refuses to skip | What we had. It binds one node of the majority that shows the view, and five have room for a majority without it. |
| **No node both votes and helps to show** | Chosen. It binds every node of that majority, whatever made the view show. |

The rule has two halves, and the first thought was that one would do. A floor at the entry bars the vote. But a node may vote first, so its vote must bar the later replies too, through a restart, and so it is synced before it is sent.
After a skip, the node that was overruled may still offer its view from before the ruling. So the voter goes on refusing all views below the ruling.

A node that may not vote still has to learn the ruling, so it asks with a verdict that counts for nothing. Without that, a lone failure on a node whose floor had risen would have waited for good.

It costs a probe two comparisons. Just after a skip, a gateway that lags gets no replies until it has learned the new floor, which takes up to 0.2 s.

## The version gate

Greetings end with the highest format that the sender reads. Earlier versions ignore trailing bytes, so no new message was needed. The leader raises the format by a
command that names the voters it heard, and every node then writes a checkpoint, which an earlier version refuses by its format. `UpgradeIT` took three nodes from 276fc31
forwards, back and forwards again under load, and lost nothing.
