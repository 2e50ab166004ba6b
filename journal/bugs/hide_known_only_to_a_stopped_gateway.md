# A restore publishes a zone whose order only a stopped gateway knows

Script: `hide_known_only_to_a_stopped_gateway`. It was a lead from the record that was judged against every promise. **Open.**

**How it shows.** Earth hides a zone after its backup, while it is cut off. Two of its three folders are lost. All three gateways are restored, and the third is not started. Tharsis reads the zone. With the third started it does not.

**Cause.** A folder's [note](restore_publishes_hidden_zone.md) is handed back only when its gateway runs, and the wait after a restore is for another island alone.

**Why it is open.** The two running gateways hold the same bytes whether or not the third has an order. So the only fix is to send no zone until every member has run, and an island that is restored on two of its three machines would then
feed nobody until an operator removes the third. That gives up running with one gateway down, in every such restore. It was not built.
`restore` cannot put the note into the first checkpoint, which must be equal on all machines.
Nor can the order be passed on by the third machine's `restore`, which runs alone and may come after the other two have started, or never.

**Way round.** Repeat every later `hide` before the link returns, or start all gateways first.
