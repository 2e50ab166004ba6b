# A gateway that moved to IPv6 left the fence

An independent check of 0.5.0 found it. Script: `gateway_moved_to_ipv6_leaves_the_fence`.

**How it showed.** It refused every lookup, and the island had no spare.

**Cause.** The fence sends from the gateway's peer address, which reaches only its own family.

**Fix.** `check` refuses such a config, and the message says to use `peer = "[::]:7053"`. With that, three real gateways of mixed families answered, also with one down. At first a start refused it too, which [was wrong](mixed_families_stop_upgraded_gateway.md), and [added members](added_ipv6_member_is_no_spare.md) were missed.

**Test.** `GatewayPortsIT.membersOfTwoFamiliesNeedAPeerPortThatHasBoth`. It fails without the fix.

**Cost.** A move to the other family, one gateway at a time, needs a restart of each first.

**Ways not taken.** A second socket for every worker, or wildcard sockets for all, which would change the source addresses that firewalls see.

**What is left.** A member's host name is not resolved when the config is read, so one that has only the other family is not caught. A host name with an underscore, which was a lead, is refused by `Addresses.parseMember`.

## What an independent check then tried

An independent check saw the config refused, and a mixed island survive one gateway down once all had `[::]`. But `member replace` still took an IPv6 member that the others' configs did not name. No alarm came in a minute, and with one IPv4 gateway down the other refused every lookup. Also, an IPv4 gateway of a mixed island that answered at 0.5.0 did not start on the new package.
