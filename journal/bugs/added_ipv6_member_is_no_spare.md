# An added IPv6 member was no spare

An independent check of the fix for [a move to IPv6](gateway_moved_to_ipv6_leaves_the_fence.md) found it. Script: `checks/mended/added_ipv6_member_is_no_spare.py`.

**How it showed.** `member replace` took an IPv6 member into an IPv4 island, with no alarm. With one old gateway down, the other refused every lookup.

**Cause.** Only the addresses in a config were compared, and a config need not name a new member.

**Fix.** The gateway that takes `member add` or `member replace` refuses a member that its peer port cannot reach. Each second, every gateway also holds the real members, at their present addresses, to the same rule, and raises `peer-family`.

**Tests.** `GatewayPortsIT.aMemberOfTheOtherFamilyIsNotAdded` fails without the fix. `PeerReachTest` covers the alarm for members that have moved, or that no config names.

**What is left.** A gateway does not know its peers' `peer` settings. If it has `[::]` and another does not, the order succeeds, and that other one raises the alarm. Host names are not judged.
