# A restore publishes a zone whose order only a stopped gateway knows

Script: `hide_known_only_to_a_stopped_gateway`. It was a lead from the record that was judged against every promise. **Open.**

**How it shows.** Earth hides a zone after its backup, while it is cut off. Two of its three folders are lost. All three gateways are restored, and the third is not started. Tharsis reads the zone. With the third started it does not.

**Cause.** A folder's [note](restore_publishes_hidden_zone.md) is handed back only when its gateway runs, and the wait after a restore is for another island alone.

**Why it is open.** The two running gateways hold the same bytes whether or not the third has an order. So the only fix is to send no zone until every member has run, and an island that is restored on two of its three machines would then
feed nobody until an operator removes the third. That gives up running with one gateway down, in every such restore.
`restore` cannot put the note into the first checkpoint, which must be equal on all machines.
Nor can the order be passed on by the third machine's `restore`, which runs alone and may come after the other two have started, or never.

**The attempt, which was taken out.** `restore` stored the names of the new members. Each gateway struck its own name with a new command, once it had handed back its folder's note or found none. `Hiding.endDoubt` waited until no member's name was left. It ran on real processes, once for each cell.

| case | without it | with it |
|---|---|---|
| the script | fails | passes, and so does `--control` |
| the script with no `hide` at all: two of three gateways run, and one takes an update | Tharsis has it after 5 s | Tharsis still lacks it after 79 s, and has it 8 s after the third gateway is started |

So it ended the leak, and broke N11, that three members survive one node down, and with it B14, that every other island applies a saved update. Nothing ends that wait but the third gateway or its removal. It would follow every restore in which one machine stays down, though the leak needs a `hide` that only that machine knows of.
Nor would it be whole: an operator who removes the third member to end the wait, or leaves it out of the config, gets the same leak. A limit on the wait would only put the leak off. Neither of those was run.

**Way round.** Repeat every later `hide` before the link returns, or start all gateways first.
