# Costly denials held up other lookups

Script: `costly_denials_hold_up_lookups`. Found by the independent check of memory and overload.

**How it showed.** One host asked for 1,000 absent names a second in a zone with 2,500 NSEC3 iterations. Most of another host's lookups, in another zone, got no reply within a second.

**Cause.** A worker hashed each name itself, for milliseconds, and shedding knew nothing of cost.

**Fix.** Once a lookup has followed its aliases, the worker knows whether the reply needs a hash of over 32 blocks of SHA-1. If so it hands the query and its view to `CostlyLookups`,
which has one thread of ordinary priority, where addresses take turns. UDP, TCP, TLS, HTTPS and queries from peers all go that way. Answers of such a zone that need no proof stay with the worker.

**An option that was dropped.** An allowance of hashing time for each address needs no thread, but would refuse the only client of an idle gateway.

**Test.** `CostlyLookupsTest`. In the script none of 601 local lookups now takes over 500 ms, and the median is 5 ms.

**Cost.** Such denials use one core, however many workers there are. At first an address with over 256 of them waiting got `SERVFAIL` for the next, [which was a bug](burst_of_cheap_denials_is_refused.md).

**Not covered.** An origin makes the proofs for a partial replica's names on its state loop (`ProvedVerdicts.of`). Many misses in such a zone may delay its updates. That is from reading, and was not tried.

## What an independent check then tried

An independent check ran the script, which passes, and found the denials of a zone with 50 iterations equal to 0.5.0's over UDP and TCP. While the zone was loaded again with 500, 0 and 100 iterations, none of 2,074 denials mixed serials or showed an older one. With 50 iterations, four in five denials that one address pipelined on four connections got `SERVFAIL`, as did 0.25% at 5,000 a second over UDP, where 0.5.0 answered all (`burst_of_cheap_denials_is_refused`).
