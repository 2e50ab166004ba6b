# `bad-letter` outlasted a rollback

Known bug KO21. Found by the simulation, in seed 5119747.

**How it showed.** A reply could not be parsed, and the alarm stayed.

**Cause.** A message can be joined from fragments of both branches of its sender. A direct test shows that; the seed itself was not traced.

**Fix.** A repeated fragment that differs from the one in the inbox stops delivery, and the sender is told to start over. [The running hash](request_after_rollback_is_never_answered.md) finds the other cases. The alarm ends with the stream.

**Test.** `TallyTest.noMessageIsJoinedFromTheFragmentsOfBothBranches`, which fails without the fix. So does `theAlarmForAMessageThatCannotBeReadEndsWithItsStream`.

**Still open.** If each branch loses the very fragments that the other delivers, the joined message is read before the hashes meet: `joined-message-is-read`, in `TallyTest`. That needs a check inside each message.

## What an independent check then tried

An independent check read the change, and sent messages of many fragments through loss, kills and upgrades. No stream stopped, and no `bad-letter` was seen. It did not produce a message joined from two branches on real processes.

The joined message was [mended later](joined-message-is-read.md).
