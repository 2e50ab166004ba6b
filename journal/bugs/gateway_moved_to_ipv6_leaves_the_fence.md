# A gateway that moved to IPv6 left the fence

An independent check of 0.5.0 found it. Script: `gateway_moved_to_ipv6_leaves_the_fence`.

**How it showed.** It refused every lookup, and the island had no spare.

**Cause.** The fence sends from the gateway's peer address, which reaches only its own family.

**Fix.** Such a config is refused, and the message says to use `peer = "[::]:7053"`. With that, three real gateways of mixed families answered, also with one down.

**Test.** `GatewayPortsIT.membersOfTwoFamiliesNeedAPeerPortThatHasBoth`. It fails without the fix.

**Cost.** A move to the other family, one gateway at a time, needs a restart of each first.

**Ways not taken.** A second socket for every worker, or wildcard sockets for all, which would change the source addresses that firewalls see.

**What is left.** A member's host name is not resolved when the config is read, so one that has only the other family is not caught. A host name with an underscore, which was a lead, is refused by `Addresses.parseMember`.
