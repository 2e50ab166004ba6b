# A resolver confirmed the gateway's own answer

Script: `resolver_confirms_gateways_own_answer`. Found by the independent check of the clients.

**How it showed.** The resolver forwarded a delegated name back to the gateway. Its old address stayed fresh for good.

**Cause.** Only overrides were recognised in a resolver's replies.

**Fix.** A denial with the made-up SOA of a resolver's zone shows that a gateway answered, so the whole look fails and the name ages. At first a failing name's looks left no type out, which [starved other names](short_outage_lets_silent_types_starve_names.md).
That alone passed with BIND and failed with Unbound, where the name had been taken with A alone, so the gateway denied nothing. `EchoWatch` therefore asks for CNAME on the side after each look that lacks a type or a denial, and a gateway's denial of that marks the name stale.

**Test.** `OutsideTest.theGatewaysOwnAnswerConfirmsNothing`, seen to fail without the fix.

**Cost.** One more query for each such look. Names also age if the resolver gets them from another federation's gateway.

## An alias

Nothing is denied at an alias, so its echo carried no such sign (`echo-without-a-denial`, and the script with `--alias`).

**Fix.** A resolver forwards whole subtrees. So `EchoWatch` asks for CNAME at `_interisland.` and the alias. A gateway denies that query at once under a resolver's zone, with the made-up SOA, and issues no ticket. An alias that has changed is taken whatever that reply says.

**Test.** `OutsideTest.theGatewaysOwnAnswerConfirmsNoAlias`, seen to fail without the fix. Its mock resolver used to echo the one name alone. It now passes the subtree to the gateway's real responder, and the test also demands a fresh alias before and after.

**Ways not taken.** A resolver follows its cached alias for any other type at the name, and asks nobody. A TTL or the case of a letter does not survive a cache.

**Cost.** One more query for each look at a held alias, which the name's real servers may see. An alias from a resolver's own local data is marked stale if the names below it are forwarded to a gateway.

**What is left.** An alias of over 242 bytes has no room for the label. A gateway that runs 0.5 does not deny the query.

## What an independent check then tried

An independent check ran the script with Unbound and with BIND. In both the old address stayed, and was marked stale.

An independent check ran the alias with Unbound, also with mixed-case queries: a forward zone gave the stale mark, and a stub zone the new address. A probe's name in another island's zone was not denied. It found that a restart of the leader takes the mark off until the next look, as it already did for an address, and that an alias stays marked after the resolver is mended if its real servers fail the probe.
