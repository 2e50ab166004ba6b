# A full resolver refused the ticket for an alias

Script: `full_resolver_refuses_ticket_for_alias`. Found by the independent check of the clients and connectors.

**How it showed.** With a resolver's zone at its limit, the ticket for an alias reached the inbox as `refused`. The target arrived a round trip later.

**Cause.** An origin sends an alias's target along unasked. A full zone makes room only for a name that a host waits for, so it declined, and the origin then named the target as one that cannot be fetched.
The ticket had just begun to wait for that name, and took this for its answer.

**Fix.** From format 4 the origin refuses such a name only if it was asked for it. The island's own request follows, with its turn.

**Test.** `OutsideTest.anAliasesTicketWaitsForItsTargetThoughTheZoneIsFull`. Without the fix the ticket is refused.

**Cost.** None.

## What the independent checks tried

The independent check read the change and ran the script again, and all ten tickets were answered. It tried no variant.
