# An overload leaves other hosts' misses with no reply

Script: `overload_leaves_other_hosts_misses_unanswered`, and M5. Found by the independent reading of the limits.

**How it showed.** While 30,000 hosts overloaded a gateway, 289 of a quiet host's 500 misses got neither a ticket nor an error.

**Cause.** Only the first 500 refusals in each 100 ms were sent, whoever had them.

**Fix.** Past those, each address is still told 16 times in each 100 ms. Sending every refusal was not tried: [it takes the core from the tickets](../overload-of-misses.md) when a few hosts flood.

**Cost.** In an overload by many hosts, refusals take more of the core. The quiet host got 48 and 92 tickets in two runs, against 150.

**Test.** `WaitingMissesTest.inAnOverloadByManyHostsEachThatMissesSeldomHasAReply`.
