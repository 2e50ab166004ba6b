# A gateway that was behind refused a miss that its peer held

KO7, with no script. It was known from [the design](../waiting-for-replies.md).

**How it showed.** With `wait_for_reply_s`, the host got neither the answer nor a ticket.

**Cause.** The peer held the miss for seconds, and the gateway that had passed it waits 100 ms.

**Fix.** A miss that was passed on is not held, and gets its ticket at once.

**Test.** `HeldMissesTest.aMissThatANodePassesOnGetsItsTicket`. It fails without the fix.

**Cost.** Such a miss does not resolve at the first try.

## What an independent check then tried

An independent check froze the disk of one of three gateways with `wait_for_reply_s = 2`, and saved updates at the others. That gateway gave tickets within 50 ms over UDP and TCP, and the answer later. A current gateway still held a miss until its reply came.
