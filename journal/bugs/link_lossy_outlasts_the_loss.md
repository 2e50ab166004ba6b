# `link-lossy` outlasted the loss

Script: `link_lossy_outlasts_the_loss`. Found by the independent check of the fixes to links. [The rule that a link must calm first](k100-link-thinner-than-planned.md) caused it.

**How it showed.** After 65% loss a link lost 15%, its backlog drained in 5 s, and an update arrived every 10 s. The alarm was still raised after 337 s. Before that rule it cleared in 4 s.

**Cause.** `LossRecord` needed 128 packets in a row or five minutes with no loss at all, or a whole new sample of 2,048. A quiet link with ordinary loss is slow to give any of them.

**Fix.** The calm now has the alarm's own threshold, a half. A count rises with each packet that arrives and falls with each that is lost, between 0 and 64. The link is calm when the count is at 64, or has not fallen to 0 for five minutes.

**Test.** `LossyLinkTest.theAlarmClearsOnceTheLossIsOrdinary`, at 15% and 40% loss and on a quiet link. All three cases fail without the fix. `theAlarmStaysWhileMostPacketsAreLost` still passes.

**Cost.** While little waits, a link that loses most packets can clear the alarm with 64 in a row between its bursts, where it took 128. One that carries only a few packets in five minutes can clear it by chance, as before.

**Rejected.** A second, fixed sample of 128 packets would begin in the bad time, and so take up to twice as many.

**An independent check of the fix reports:** "The script passes. Through a proxy the alarm stayed for 30 s each at 65% and 58% loss with little waiting, cleared in 9 s at 35%, and was raised again at 65%."
