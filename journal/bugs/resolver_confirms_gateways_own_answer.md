# A resolver confirmed the gateway's own answer

Script: `resolver_confirms_gateways_own_answer`. Found by the independent check of the clients.

**How it showed.** The resolver forwarded a delegated name back to the gateway. Its old address stayed fresh for good.

**Cause.** Only overrides were recognised in a resolver's replies.

**Fix.** A denial with the made-up SOA of a resolver's zone shows that a gateway answered, so the whole look fails and the name ages. At first a failing name's looks left no type out, which [starved other names](short_outage_lets_silent_types_starve_names.md).
That alone passed with BIND and failed with Unbound, where the name had been taken with A alone, so the gateway denied nothing. `EchoWatch` therefore asks for CNAME on the side after each look that lacks a type or a denial, and a gateway's denial of that marks the name stale.

**Test.** `OutsideTest.theGatewaysOwnAnswerConfirmsNothing`, seen to fail without the fix.

**Cost.** One more query for each such look. Names also age if the resolver gets them from another federation's gateway.

**What is left.** Nothing is denied at an alias, so its echo carries no such sign.
`OutsideTest.theGatewaysOwnAnswerConfirmsNoAlias` is expected to fail, as `echo-without-a-denial`.

## What an independent check then tried

An independent check ran the script with Unbound and with BIND. In both the old address stayed, and was marked stale.
