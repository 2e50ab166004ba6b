# Cancelled lookups ended the other calls on their HTTP/2 connection

Script: `cancelled_http2_lookups_end_other_calls` (K88). Found when the list of known bugs was tried.

**How it showed.** After 100 lookups were cancelled in half a second, the gateway ended the connection, and an inbox call with it.

**Cause.** Jetty ends a connection that has over 128 resets, pings and the like in a second.

**Fix.** Resets do not count. Jetty's rule is meant for servers on which a reset stream frees its place while its work goes on. Here a call is charged until its handler has ended, and what queues for a client that does not read is charged to its connection.

**Test.** `FloodTest.cancelledCallsDoNotEndTheirConnection`.

**An independent check reports:** "I sent eight floods of 330,000 to 460,000 cancelled calls in 8 s, from clients that read and that did not, four of them at a 1 GiB heap, and another client's lookups and health checks all succeeded (slowest 0.83 s and 0.53 s, with the cores shared with my other tests)."
