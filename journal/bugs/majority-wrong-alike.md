# A record that was wrong on a majority was never found

Part of KW19. [An independent check](../checking-the-limits-without-a-fix.md) pointed out the fix.

**How it showed.** The same record was changed on all three members, and they served it for good.

**Cause.** Only an island of one [checked its zones](../lone-audit.md) against their digests.

**Fix.** Every leader does. On a larger island it reports a zone only if that still fails after the members have agreed on every slice. A fault of the leader alone would otherwise withhold the zone at the right members too.

**Test.** `AstrayTest.aRecordThatIsWrongAlikeOnAllMembersIsWithheld`, which fails without the fix.

**Cost.** Up to 0.5% of a core at the leader, which holds one view while it checks. The finding takes two checks, so over a minute, and longer for large zones.

**The other parts stay open, and were not tried.** A sum that each lookup checks, a second member's word on each message, and running digests of the store and of partial replicas each need a new stored layout or a new round between members.

## What an independent check then tried

An independent check put the same wrong record into three real gateways with a Java agent. After 112 s all three withheld the zone under `zone-unsound`. It was still withheld 80 s after each had been restarted in turn; whether a checkpoint held the fault was not looked into.
