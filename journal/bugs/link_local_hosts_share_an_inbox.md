# Hosts on two links shared an inbox

Script: `link_local_hosts_share_an_inbox`.

**How it showed.** Two hosts had the address `fe80::2`, each on its own link to the gateway. One read the other's answers.

**Fix.** A gateway that has link-local addresses on several links refuses to show the inbox of a link-local address. The header `Requester`, or any other address, still works.

| other ways | why not |
|---|---|
| Add the interface to the inbox's name. | Gateways name and number their interfaces differently, so one host would have an inbox for each. |
| Refuse every link-local address. | A site with one link would lose its inboxes for nothing. |

**Cost.** The bridges of containers count as links. Gateways that are each on a single, different link do not notice.

**Tests.** `RequesterTest`. The script fails on 0.6.
