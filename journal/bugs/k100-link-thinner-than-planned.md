# A link that carried far less than planned raised no alarm

K100. Found by the independent check of an earlier version.

**How it showed.** A link that is planned at 2 Mbit/s carried 128 kbit/s. In a minute the sender offered 14.7 MB, of which under 1 MB could cross, and the status was healthy. With a backlog of 20 kB messages, not one was read in two minutes.

**Cause.** The sender keeps to the planned rate, and a link's only alarm was for silence.

**Fix.** A sender raises `link-lossy` when reports show that over half of 2,048 packets were lost. It clears with a better sample, or once fewer than 256 packets are left to deliver and [most packets arrive](link_lossy_outlasts_the_loss.md).

**Test.** `LossyLinkTest`. Without the fix no alarm is raised. Its second case has 10% loss in bursts and a short cut, which raise none. What remains, that the sender does not slow down, is `aLinkThatCarriesFarLessThanPlannedIsStillUsedWell`, which is expected to fail.

**Cost.** None was seen. The sender still does not slow down, so such a link delivers badly until the plan is corrected. A link that carries over half of its planned rate raises nothing. Slowing down was not tried: on a long hop the news is a round trip old, and a sender cannot tell a thin link from a noisy one, on which slowing down only loses time.

**Wrong guess.** The alarm first cleared only when nothing was unconfirmed. On a long hop a heartbeat always is.

**It cleared too soon.** The independent check of the links' fixes once saw the alarm clear while 65% of packets were still lost. It cleared as soon as the backlog was small, whatever the link did.
`theAlarmStaysWhileMostPacketsAreLost` shows that after about 90 s, on a short and a long hop, and passes now that a calm is needed too. Five minutes alone kept the alarm too long on a link that had been mended.
A link that loses most packets in bursts, with 64 in a row between them, can still clear it while little waits.

**An independent check of the fix reports:** "Through a proxy, 65% loss raised link-lossy. With loss down to 15% and the backlog drained, it was still raised after 337 s, though every update arrived."

**Since 0.5** the sender [finds the real rate](../real-rate.md), and that test passes.
