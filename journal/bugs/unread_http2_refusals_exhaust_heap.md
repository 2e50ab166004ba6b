# Unread HTTP/2 refusals exhausted the heap

Script: `unread_http2_refusals_exhaust_heap`. Found by the check of clients and access.

**How it showed.** One outsider opened 900 connections with a window of zero, and made 100 GETs with a header of 15 KB on each.
The gateway ended with `OutOfMemoryError`.

**Cause.** Each refused call blocked a thread for 30 s to write its refusal, kept its headers meanwhile, and was charged nothing.

**Fix.** That of [the refused calls](refused_http2_calls_exhaust_heap.md): a stream that is not an admitted call counts as 64 KiB of its connection, and past the budget
the address that holds most loses its largest connection. The machine's own `/healthz`, which is never refused for memory, and Jetty's own refusals had the same hole.

**Tests.** In `FloodTest`: `refusalsThatAreNeverReadAreBounded`, `soAreTheMachinesOwnHealthChecks` and `soAreJettysOwnRefusals`. Without the fix, 20 of 20
connections stayed open in each. In the script the gateway now answers.

**Cost.** A client that takes none of its refusals may lose its connection, with the admitted calls on it.

**Considered and dropped.** A second budget for refusals, past which a call is reset. It would not have seen Jetty's own refusals, and a burst from an honest client
would have got resets in place of 429.

**A bug that the fix caused.** `burst_of_http2_updates_loses_replies`: each refused POST counted as 64 KiB until its body had come, so an honest burst lost its connections, and got neither 200 nor 429. A refused call that has a token now counts as its real size (`FloodTest.aBurstOfCallsWithATokenIsRefusedAndNotCutOff`). One without a token still counts as the largest.

## What the independent checks tried

The independent check left refusals and large answers unread behind a window of zero, from inside and outside the lookup networks, and the gateway stayed up. Bursts of 10,000 HTTP/2 lookups all got replies at a heap of 1 GiB, but not at 256 MiB. A burst of 3,000 updates from a client that read every reply lost connections where the last release gave 429 (`burst_of_http2_updates_loses_replies`).

The independent check of the repair ran the burst again, and each of 3,000 calls got a reply.
