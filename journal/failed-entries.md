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

## The version gate

Greetings end with the highest format that the sender reads. Earlier versions ignore trailing bytes, so no new message was needed. The leader raises the format by a
command that names the voters it heard, and every node then writes a checkpoint, which an earlier version refuses by its format. `UpgradeIT` took three nodes from 276fc31
forwards, back and forwards again under load, and lost nothing.
