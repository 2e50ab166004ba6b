# A call without a stamp got 409 at a gateway that had just started

Found by the history checker, at 72e0a891d: "a good update was rejected", four times, each within seconds of a gateway's start. The mend of [delayed changes](../delayed-changes.md) had caused it.

**Cause.** A call without a stamp is refused if it waits 2 s, and one of its names was changed after the position at which its gateway proposed it. A gateway that is still replaying its log proposes from an old position, so earlier changes count too. The reply was 409, which a program that knows no stamps takes for a fault of its own update.

**Fix.** Such a call now gets 503, as an update by RFC 2136 gets SERVFAIL. That is what a gateway that is starting says anyway, and clients of 0.7 send the call again.

**What lost.** The gateway could send the update again itself while the connection is open. But a gateway that is cut off does not see its client close, and the late update would again undo a later one.

**What is left.** The refusal is still needless if the only change was before the call. It costs one retry, in the first seconds of a gateway.

**Test.** `StampsTest.norOneWithoutAStampThatStallsInItsBodyOrBeforeItsHead`.
