# A burst of cheap denials was refused

Script: `burst_of_cheap_denials_is_refused`. Found by the independent check of [the fix that caused it](costly_denials_hold_up_lookups.md).

**How it showed.** An idle gateway gave `SERVFAIL` to four in five denials that one resolver pipelined over TCP, in a zone with 50 NSEC3 iterations.

**Cause.** `CostlyLookups` let 256 lookups of an address wait, whether each took microseconds or milliseconds. One connection may have as many under way.

**Fix.** Cost is now measured as time: a lookup is refused unhashed once it has waited 2 s, or 30 s over TCP. A weight by iterations would have needed a guess at the machine's speed.
The count now bounds only memory, at a sixteenth of the heap. Once an address has 128 waiting, a TCP connection that adds one pauses until its own have ended.

**Tests.** `CostlyLookupsTest.denialsThatOneAddressPipelinesOverTcpAreAllAnswered` and `aLookupThatHasWaitedTooLongIsNotHashed`. In the script none of 20,000 lookups fails.

**Cost.** A paused connection's cheap lookups wait too. Lookups with TSIG, over HTTPS or through a peer are not paused, so they share UDP's bound: about 1,400 of one address on the smallest machine.
The hashes still have one core, where 0.5.0 used every worker's.

## What an independent check then tried

An independent check pipelined 126,000 lookups at 50 and 2,500 iterations, on up to 100 half-closed connections from up to 100 addresses, at 256 MiB. All got the right code, also beside clients that left early. Right after a UDP flood from 20 addresses, another's denial took 52 ms.
