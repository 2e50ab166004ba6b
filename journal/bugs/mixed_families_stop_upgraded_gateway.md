# A gateway of an island with both address families did not start after an upgrade

An independent check of the fix for [a move to IPv6](gateway_moved_to_ipv6_leaves_the_fence.md) found it. It was never released. Script: `checks/mended/mixed_families_stop_upgraded_gateway.py`.

**How it showed.** An IPv4 gateway with an IPv6 peer answered at 0.5.0, and exited on the new package.

**Cause.** That fix put its rule into the reading of a config, which every start and most commands share.

**Fix.** The rule is now `PeerReach`. `check` and `form` refuse such a config. A gateway starts with it, or takes on the edit, and raises `peer-family`.

**Test.** `GatewayPortsIT.aGatewayWithSuchAConfigStartsUnderAnAlarm`. It fails without the fix.

**Cost.** Such an island lacks a spare until its operator acts, as at 0.5.0. While the last 0.5 runs the data there is no alarm, only a warning in the log at each start. The refusal names the member, and no longer a line.
