# Stalled HTTPS handshakes exhausted the heap

Script: `stalled_https_handshakes_exhaust_heap`. Found by the independent check of memory and overload.

**How it showed.** 2,000 connections each sent most of a ClientHello of 32 kB at one moment, which ended a gateway of 256 MiB.

| cause | fix |
|---|---|
| A connection was charged at most 24 KiB, and only before a read. | `TlsInput` follows the records, and they are charged before TLS copies them. |
| One that had sent nothing was not charged. | It is charged when it is accepted. |
| The selector's key kept a closed connection, with all that it had parsed, to the end of the selector's turn. | Closing detaches it. |
| Jetty's pool held 857 buffers, about 17 MB, under a limit of 2 MiB. It skips its check while another thread makes it. | It also has a limit of 64 buffers of a size. |

**A first fix that was not enough.** The first row alone passed the script. 4,000 connections of one byte each still ended the gateway, and unfinished headers filled a relay's heap with no TLS at all.
[The figures](../heap-budget.md#what-each-port-held) show both. The last three rows were measured only together.

**Tests.** `TlsFloodTest`, `HeapBudgetTest` and `PresenceTest.theSelectorsKeyDoesNotKeepAClosedConnection`.

**Cost.** A connection that has yet to speak counts as an idle one, so about 470 of a kind fit on the smallest machine. Past 64 buffers of a size in use, Jetty allocates them anew. Speed was not measured.

## What an independent check then tried

An independent check ran the script, which passes, and sent bursts of 100 to 1,000 ordinary HTTPS clients to a gateway of 256 MiB, which served about as many as 0.5.0. It also outlived 6,000 connections of one byte, which ended 0.5.0. Unfinished headers on plain HTTP still halted gateways of 256 MiB to 4 GiB, as they do 0.5.0, because Jetty released a buffer twice (`evicted_http_connection_ends_gateway`). A flood on DNS over TCP closed up to one in a thousand of the machine's own health checks (`dns_flood_closes_quiet_clients`).
