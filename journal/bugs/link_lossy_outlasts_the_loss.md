# `link-lossy` outlasted the loss

**Open.** Script: `link_lossy_outlasts_the_loss`. Found by the independent check of the fixes to links. [The rule that a link must calm first](k100-link-thinner-than-planned.md) caused it.

**How it showed.** After 65% loss a link lost 15%, its backlog drained in 5 s, and an update arrived every 10 s. The alarm was still raised after 337 s. Before that rule it cleared in 4 s.

**Cause.** `LossRecord` needed 128 packets in a row or five minutes with no loss at all, or a whole new sample of 2,048. A quiet link with ordinary loss is slow to give any of them.

**Test.** `LossyLinkTest.theAlarmClearsOnceTheLossIsOrdinary`.

The Java test is not in the project; the script shows the bug. A fix that calls a link calm when under a third of about 128 packets are lost was drafted, and not verified.
