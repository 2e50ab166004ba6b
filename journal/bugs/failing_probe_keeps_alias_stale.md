# An alias stays stale if its probe fails

**[Mended in 0.7](../echoed-names.md).** Script: `failing_probe_keeps_alias_stale`. It has no id. Found by the independent check of [the mend for echoed aliases](resolver_confirms_gateways_own_answer.md), which caused it.

**How it shows.** A resolver forwarded a held alias to the gateway, and was then mended. The alias's own servers give SERVFAIL for `_interisland.` below it. It stays marked stale until the leader changes.

**Cause.** `EchoWatch` keeps a name as echoed when its probe fails.

**No fix was built.** Taking a failed probe as an all-clear would let an echo pass for fresh whenever one is lost. A needless stale mark is the lesser harm, so the mend stays.
