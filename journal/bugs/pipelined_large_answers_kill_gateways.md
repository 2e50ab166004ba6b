# Pipelined queries for a large answer killed gateways

Script: `pipelined_large_answers_kill_gateways`. Found by the check of clients and access.

**How it showed.** Four hosts opened 1,000 TCP connections, sent 256 queries for a 60 KB answer on each, and read nothing.
Two gateways of three ended with `OutOfMemoryError`.

**Cause.** `TcpWorker.finish` answered its whole batch, also for connections that had been closed. `TcpConnection.send` queued each reply even after
it had dropped the connection, and only the worker freed them, after the batch.

**Fix.** A connection now keeps its own requests until their turn, and any thread that closes it empties its queues at once. A lookup is put off
while its connection has 64 KiB unsent. The read buffer, the requests and the replies are all charged to a `ConnectionBudget`, which has 32 MiB each for
outsiders, insiders and key holders. Past that, the address that holds most loses its largest connection. This also mends `closed_connections_stall_tcp`.

**The same mistake elsewhere.** Half-sent requests held up to 128 KiB on each of 2,048 connections without a charge. An outsider's refusals queued on the fence's
loop, and are now written by the worker. Lookups passed to a peer had no limit. A secondary outside the lookup networks shared the outsiders' 256
connections, so they could push its transfer out. Each unsigned NOTIFY with the primary's address queued a task for the state loop.

**Tests.** `ConnectionBudgetTest`, and in `DnsServerTest`: `noAnswerIsWorkedOutWhileItsConnectionHasABacklog` (without the fix, 6 of 8 connections
were closed because all their answers had been made), `halfSentRequestsAreChargedToo` (none was ever closed) and
`outsidersConnectionsDoNotPushOutOneThatHasShownAKey` (it was closed). `FollowingTest.aFloodOfNotifiesWaitsAsOne` found 1,000 tasks.
The limit on lookups passed to a peer has no test of its own. In the script, all three gateways now answer.

**Cost.** A connection that pipelines large answers needs a round of the fence for each 64 KiB. While a kind's budget is half used, its connections pipeline
only 16 requests. A node that is behind refuses TCP lookups past 4,096 a worker. Requests that a closed connection had not yet begun are dropped. Speed was not measured.

**Considered and dropped.** Putting off every request of a connection with a backlog would have let a later update overtake an earlier one, so only lookups wait.

## What the independent checks tried

The independent check pipelined queries for a 53 KB answer on up to 200 connections, with a heap of 256 MiB, and every answer came. It then pipelined over a million lookups at three gateways while each was paused in turn, and none was lost, refused or answered twice. Large answers came about a quarter more slowly than from the last release, in one run on a busy machine.
