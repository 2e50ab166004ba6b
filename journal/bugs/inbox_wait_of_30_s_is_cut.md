# An inbox wait of 30 s was sometimes cut

Script: `inbox_wait_of_30_s_is_cut` (K88). Found when the list of known bugs was tried.

**How it showed.** Of 3,000 calls with `wait_s=30`, some got no reply, or half of one.

**Cause.** The wait counted as the connection's silence. A call ignores that timer, but Jetty fails any write that is under way when it runs out, and it ran out just as the wait ended.

**Fix.** A waiting call restarts the timers of its connection and its stream once a second (`Presence.look`).

**Test.** `PresenceTest.aWaitIsNotTheClientsSilence`.

**Left.** An order whose work happens to end at a multiple of 30 s could meet the same race. Nothing steers an order to that moment, and it has not been seen.

**An independent check reports:** "I ran its script (0 of 3,000 cut), 300 pipelined waits of 30 s over TLS, and HTTP/2 waits of 30, 31 and 45 s, and none was cut."
