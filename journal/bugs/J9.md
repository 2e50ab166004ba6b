# Hosts on the links of two gateways shared an inbox

J9, with no script. [An earlier mend](link_local_hosts_share_an_inbox.md) admitted it.

**How it showed.** By reading. Two hosts have one link-local address on two links, and each gateway is on only one of those links. Each host can read the other's answers.

**Cause.** A gateway looked only at its own links, but inboxes belong to the whole island.

**Fix.** On an island of several gateways, a link-local address reads an inbox only with the header `Requester`. No gateway can tell whether another is on the same link.

**Cost.** Such a client must send the header or use another address, even where all gateways share one link. Lookups and tickets are not affected.

**Test.** `RequesterTest`.
