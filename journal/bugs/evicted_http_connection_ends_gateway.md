# An evicted HTTP connection ended the gateway

Script: `evicted_http_connection_ends_gateway`. Found by the independent check of [the heap budget](../heap-budget.md).

**How it showed.** One outsider's unfinished HTTP headers halted a gateway within 20 s, with "already released". It halts 0.5.0 too.

**Cause.** Jetty refuses a bad request on another thread, and the end of that refusal starts a new read. The first read may still hold the request's buffer, so both gave it back to the pool.
An eviction cuts headers short, which makes a bad request; any other takes the same path. The exception then left its thread, which halts the process.

**Fix.** `Http1` runs one read at a time. One that is asked for meanwhile follows on the same thread. A lock was not used, since the thread that all connections share might wait for it.
Apart from that, `CallThreads` logs an exception of any of the port's tasks, and closes the task's connection where it is known. An `Error` that leaves a task still halts the process.

**Tests.** `Http1ReadsTest` lets the refusal win the race. `CallThreadsTest.aTaskThatFailsEndsItsConnectionAndNotItsThread`. In the script the gateway outlived 111,000 connections.

**Cost.** Two atomic operations for each turn of reading.

## What an independent check then tried

An independent check saw a gateway of 256 MiB outlast 88,500 unfinished requests. It also sent 720 pipelines of ten requests, most ending in a malformed one, beside updates. Every sound request was answered, and no error was logged.
