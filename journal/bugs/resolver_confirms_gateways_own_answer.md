# A resolver confirmed the gateway's own answer

Script: `resolver_confirms_gateways_own_answer`. Found by the independent check of the clients.

**How it showed.** The resolver forwarded a delegated name back to the gateway. Its old address stayed fresh for good.

**Cause.** Only overrides were recognised in a resolver's replies.

**Fix.** A denial with the made-up SOA of a resolver's zone shows that a gateway answered, so the whole look fails and the name ages. A failing name's looks leave no type out, or the next would miss that sign.

**Test.** `OutsideTest.theGatewaysOwnAnswerConfirmsNothing`, seen to fail without the fix.

**Cost.** Names also age if the resolver gets them from another federation's gateway.

**What is left.** A look with no denial carries no such sign: that of an alias, or of a name that has every fetched type, as with `--types A`.
`OutsideTest.theGatewaysOwnAnswerConfirmsNoAlias` is expected to fail, as `echo-without-a-denial`.
