# Refused HTTP/2 calls exhausted the heap

Script: `refused_http2_calls_exhaust_heap`. Found by the check of clients and access.

**How it showed.** One host outside the lookup networks, with no token, began 100 POSTs on each of 600 connections and sent no body.
The gateway ended with `OutOfMemoryError` within seconds.

**Cause.** A call that `Call.admit` had refused still waited 30 s for its body, with a thread and a buffer. `Budget` charged it nothing, and
`BoundedConnector` counted its connection as busy.

**What Jetty holds before a handler runs.** From the code of 12.1.15:

- A blocking handler's calls wait for virtual threads, in a queue without a limit, with their headers parsed.
- Its own refusals, such as 400 for a bad path, wait for the client's window like any reply.
- The window counts only a DATA frame's payload. A frame of one byte is several objects, and keeps the 8 KiB buffer in which it came.
- While a write is stalled, every WINDOW_UPDATE is queued, and so is the answer to every ping.
- A connection keeps the channel objects of as many calls as it ever had at once.
- HTTP/1.1 headers are parsed as they come, and 16 KiB may be 4,000 fields.

**Fix.** The handler is now non-blocking, so a call is charged on the thread that parsed it, and gets a thread only then. A refusal is written, and its body
discarded, without one. `MeteredEndPoint` charges everything else to the connection before each read, from Jetty's own count of streams, so a path that
was overlooked is charged too. The `ConnectionBudget` is the [DNS port's](pipelined_large_answers_kill_gateways.md) class, with an eighth of the heap.
Channels are not kept. Outsiders' calls get a quarter of the half for calls without a token, and idle connections are counted apart for each kind of client.

**Tests.** `FloodTest`, `ConnectionBudgetTest` and `BudgetTest.outsidersLeaveMostOfTheirHalfToTheIslandsHosts`. Without the fix all eight cases of `FloodTest` failed. In
`refusedCallsWhoseBodiesNeverComeAreBounded`, 20 of 20 connections stayed open, where the budget has room for one or two. In the script the gateway now answers.

**Cost.** Connections may take an eighth of the heap beside the calls' quarter. An outsider's share is a quarter of what it was. A call counts from the moment it is
parsed, so a burst meets 429 a little sooner. The selector's thread now parses HTTP/1.1 headers too. Speed was not measured.
A request with a TSIG key inside `/dns-query` still counts as a call without a token, since its key is unknown until its body is read.

**A wrong first version.** With refusals written on the selector's thread, one client that pipelined them could have kept that thread for good, since Jetty reads
until nothing comes. This was seen in reading, not in a run. A connection now gets one read for each turn of the selector.

**A bug that the fix caused.** `idle_connections_cut_off_new_uploads`: an idle connection was charged 24 times the tail of its last body, as if that were headers. About 240 of them filled the budget, and new calls were cut off.
The charge now comes from the count of header bytes in Jetty's own parser (`FloodTest.anIdleConnectionIsNotChargedForABodyThatWasRead`).

**A variant that the first fix missed.** `unfinished_trailers_exhaust_heap`: Jetty parses trailers as they come, and an admitted call was not charged for them. Charging them by the same count passed a unit test, and the script still killed the gateway. The likely reason is that a call whose connection is closed frees its memory only when its thread next runs, behind thousands that parse first. No call reads a trailer, so they are now discarded as they are parsed (`Http1Test`).

## What the independent checks tried

The independent check sent seven kinds of unfinished or unread calls over TLS to a gateway with a heap of 256 MiB, a few hundred connections each, and it went on answering lookups and calls with a token. It then found a variant that the fix missed: 4,000 HTTP/1.1 calls with unfinished trailers exhausted a heap of 1 GiB (`unfinished_trailers_exhaust_heap`). Honest uploads of 200,000 transactions passed by HTTP/1.1, HTTP/2 and TLS, but about 240 idle connections that had each posted 7 KB made the gateway cut off new calls, which was new with the fix (`idle_connections_cut_off_new_uploads`).

The independent check of the repairs ran both scripts again, and they passed. On a heap of 256 MiB it also sent one upload of 60,000 chunks, and three times kept 400 connections idle after calls with 7 KB of headers; none was cut off.

The independent check repeated the 4,000 calls with unfinished trailers, and the gateway went on answering. It also sent 100 pipelined updates with trailers, and reused 400 connections that had each sent 12 KB of them; all were accepted, and 45 KB of trailers got 400.
