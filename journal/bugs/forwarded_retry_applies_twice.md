# A forwarded retry was applied twice

Script: `forwarded_retry_applies_twice`. Found by the independent check of the clients.

**How it showed.** BIND forwarded both copies of a datagram over one TCP connection. The second undid another host's acknowledged update.

**Cause.** `Receipts.once` assumed that no client resends on one connection, and applied equal bytes there again.

**Fix.** The exception is gone. Equal bytes change nothing, wherever they come.

**Test.** `ResentUpdateTest.aRepeatOnAForwardersConnectionUndoesNothing`.

**Cost.** A client that adds, deletes and adds one record within a second, with one message ID, now gets SERVFAIL over TCP too.

## What an independent check then tried

An independent check saw the script pass, and ran add, delete, add with nsupdate and knsupdate, over UDP and TCP, at three gateways: each step applied. When nsupdate toggled one record 5,000 times, 4 steps got SERVFAIL, against 6 under 0.5.0. A client that kept one connection got 1 SERVFAIL in 5,000, against none under 0.5.0, which is the stated cost.
