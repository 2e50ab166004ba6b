# The runbook of `skip` let an operator salvage from a lagging gateway

Found by the independent check of the repair tools, in one run with no control. It has no id. Its script always picks the lagging gateway, so it cannot show a mended text, and was not kept.

**How it showed.** Before the switch from 0.5, all three gateways refused a `skip` in the same words. The runbook said to force it on one that refused, and to salvage from that one. That one lagged, and four of six later updates were lost.

**Cause.** A salvage reads one log. Only the runbook of `salvage` said to take the highest position.

**Fix.** The runbook of `skip` says so too. No code changed, so it has no test, and no independent check has tried it.

**What is left.** The refusal comes from the last 0.5, and still names no gateway.
