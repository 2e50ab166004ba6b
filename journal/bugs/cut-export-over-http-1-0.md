# An export that was cut off passed for whole

Test id: `cut-export-over-http-1-0`. Found by reading, in the independent check of revoked tokens.

**How it showed.** An export that failed part-way, or whose token was revoked, ended like a whole one if the client used HTTP/1.0 or sent `Connection: close`. Python's `urllib` does the latter. A zone loaded from that file lacks names.

**Cause.** In both cases Jetty ends a reply of unknown length by closing the connection, which is also all that an abort does.

**Fix.** `Call.stream` asks for chunks in HTTP/1.1, whatever the client says about closing. It refuses HTTP/1.0, which has no way to mark an end.

**Test.** `StreamedReplyTest`, which was the expected failure.

**Cost.** A client or proxy that speaks HTTP/1.0 can no longer export or back up.

**Way not taken.** A reset in place of the close would keep HTTP/1.0. But Jetty sends TLS's own goodbye first, and some clients take a reset for the end.

## What the independent checks tried

The independent check exported from a real gateway. HTTP/1.0 was refused, and HTTP/1.1 with `Connection: close` came in chunks with a last one. It did not cut an export off.
