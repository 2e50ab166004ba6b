# A `skip` that had been overruled emptied a later salvage

Script: `overruled_skip_empties_later_salvage`. Found by the independent check of the operator's tools. Version 0.3 has it too.

**How it showed.** One gateway was given `skip` for an entry that the others had applied, so the entry stood. When that gateway was salvaged later, it lost the entry and all 20 saved updates after it.

**Cause.** The order stays in the log's store, and `Salvage` obeyed it whatever had followed. A skip also ends its sender's session, which dropped the rest.

**Fix.** A salvage follows the verdicts in the log. It obeys an order only if they have not overruled it and the node has not passed that entry.

**A first attempt** read the verdicts alone. Its unit test passed, but the script failed in one run of two. By reading, a gateway that returns by its peers' effects passes the entry without any verdict.

**Test.** `FailedEntriesTest.salvageKeepsAnEntryThatStoodAgainstAnOrderToSkipIt`, with and without verdicts. Each fails without its half of the fix.

**Cost.** A salvage reads the log twice. The mark of what a node has applied trails by a second or two. So an order that effects overtook in the gateway's last two seconds is still obeyed, and the preview names its entry.

**An independent check reports:** "I ran its script twice (passes) and salvaged three lone gateways after skips that stood, one with a 0.3.0 log, and each kept exactly the names it had served."
