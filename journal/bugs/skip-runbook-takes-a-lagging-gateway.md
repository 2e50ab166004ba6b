# A refused `skip` let an operator salvage from a lagging gateway

Script: `skip_then_salvage_from_lagging_gateway_loses_updates`. It has no id. Found by the independent check of the repair tools.

**How it showed.** Before the switch from 0.5, all three gateways refused a `skip` in the same words. They and the runbook said to force it on one, and to salvage from that one. That one lagged, and four of six later updates were lost.

**Cause.** A salvage reads one log. Only the runbook of `salvage` said to take the highest position. That rule was wrong too: a deposed leader may have a longer log that lacks saved updates.

**Fix.** A first fix changed only the runbook. Now `skip` says how to choose before it hands over to the last 0.5, and so does the preview of `salvage`. That also shows the term of the last entry, which ranks before the position, as in an election.

**Rejected.** `salvage` cannot choose by itself. The other gateways are stopped, and their folders are on other machines.

**Test.** `UpgradeFrom05IT.aSkipThatWouldCostLaterUpdatesIsRefusedAndASalvageKeepsThem` checks the advice and the term. The script, which took the follower, now follows the advice, and loses none of the six updates. The independent check of the operator's tools found the deposed leader at the same time. In its script, `salvage_takes_deposed_leaders_longer_log`, that leader is at position 343 of term 2, and the survivor with the saved updates at 341 of term 3. It lost five updates, and now ranks by term and loses none.

**Cost.** The advice is printed for every `skip` on data of 0.5, since the refusal comes later, from another program.

## What an independent check tried

An independent check ran the scripts of the lagging gateway and the deposed leader, which pass, and fail on the earlier code. Both take only steps that the product asks for. It found that terms begin again after a salvage, so the new rule picks a folder that has come back from the earlier epoch, and loses twenty saved updates that the old rule kept (`highest_term_picks_folder_of_earlier_epoch`).
