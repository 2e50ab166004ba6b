# A removed gateway passed its health check

Script: `removed_gateway_passes_health_check`. Found by the independent check of the core.

**How it showed.** A gateway that still ran after `member remove` refused every lookup, while `/healthz` gave 200.

**Cause.** It is not sent the entry that removes it, so its last view has it as a voter, and its former peers answer its probes. [Being behind was ignored](full_gateway_passes_health_check.md).

**Fix.** That bug's rule fails the check after 5 s. A removed node cannot even pass queries on meanwhile, so `Participant` also tells the fence that no view will come as soon as it hears that it is not listed.

**Test.** `LeaderCutTest.aGatewayThatWasRemovedWhileCutOffFailsItsHealthCheck`.

**Cost.** Nothing.

## What an independent check then tried

An independent check ran the script. The removed gateway gave 503 at every try, and refused lookups in all three ways.
