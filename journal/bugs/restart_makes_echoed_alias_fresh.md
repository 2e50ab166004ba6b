# A new leader takes an echoed name for fresh

**[Mended in 0.7](../echoed-names.md).** Script: `restart_makes_echoed_alias_fresh`. It has no id. Found by the independent check of [the mend for echoed aliases](resolver_confirms_gateways_own_answer.md). It is older than that.

**How it shows.** A name that the resolver gets from a gateway is marked stale. After the leader restarts, the mark is gone on every island until the next look, 300 s later by default. That breaks B19.

**Cause.** `EchoWatch` knows of an echo only in the leader's memory, and a look does not wait for its probe.

**No fix was built for 0.6.** The first look of each name could wait for the probe, or the echo could be stored. The first delays every new leader's round, and the second changes replicated state.
