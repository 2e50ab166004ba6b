# Junk without a key stalled signed requests

Script: `keyless_junk_stalls_signed_requests`. Found by the check of clients and access.

**How it showed.** A host with no key sent ten UPDATE datagrams a second, each with one HIP record that listed the root name
64,000 times. Signed queries and updates timed out, and went on doing so after the junk had stopped.

**Cause.** `KeyedExchange` put every record in canonical form before it looked for a key, on the one thread that serves all signed
requests. For each name, `DataReader.name` allocated a buffer as large as the rest of the record: 2 GB for one datagram.

**Fix.** `Messages.envelope` reads the header, the question, the OPT and the TSIG, and only steps over the other records. The key is
checked from that, on the thread that received the request. Without a valid key, a request is answered there, and its records are never read.
`DataReader.name` starts with a small buffer, and follows at most 127 pointers, since a chain of pointers was a second way to make the cost quadratic.

**Tests.** `MessagesTest.aRecordOfManyNamesCostsInProportionToItsSize` counted 2,066,231,184 bytes allocated without the fix.
`aNameFollowsNoMorePointersThanItCouldHaveLabels` followed the 128th pointer, and in
`KeyedExchangeTest.aStrangerIsRefusedWithoutATurnOfTheLoop` the junk was waiting for the loop. The script now has 0 of 114 requests unanswered.

**Cost.** A signed request's HMAC is computed on the worker that received it, beside its lookups. That was not measured.
`Signer` computes a request's MAC itself, because dnsjava verifies only a message of which it has parsed every record.
A request without a valid key whose records are malformed within now gets its refusal, and not `FORMERR`.

**Considered and dropped.** Mending the buffer alone would have passed the script, but a stranger could still have had thousands of compressed
names expanded for each datagram. Hiding the records from dnsjava behind one long opaque record would have kept its check of the MAC, but that
check signs the parsed header, whose counts would then be wrong.

## What the independent checks tried

The independent check ran updates, transfers and signed queries with all five algorithms through `nsupdate`, `knsupdate`, `dig` and `kdig`, and tried wrong times, short MACs, a changed ID and flipped bits in each byte. Every result matched the last release's. 150,000 damaged signed datagrams left no error in the log, and BIND's signed NOTIFYs still prompted transfers at once.
