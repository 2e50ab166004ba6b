# A command that hears of answers

## The problem

Postfix deferred a message at a miss, and tried again only on its own schedule. The inbox said when the name had come, but only to a program that kept its place and epoch over HTTP. Behind Unbound, a host's inbox was empty, since its tickets were the cache's.

## The options

| option | verdict |
|---|---|
| An NSS module, or DNS Push | No caller of `getaddrinfo` waits for 44 minutes. |
| A hook in the gateway's config | The gateway would run commands, on another machine than the program's. |
| **`inbox --follow --exec`** | Chosen. Any host chooses the names, so they reach the command only as its input. |

`--all` reads the island's log of answers, which all inboxes already share, so it stores nothing new. The inboxes' epochs tell it where a restore has cut that log. It gives no records: an entry whose name is no longer held would have it fetched again, and a reader from the start would do that for a month of names.

The place moves on after the command, so a crash repeats a page and loses none (`InboxCommandIT`).

## With Postfix

`postfix_waits_out_its_backoff` runs the manual's command beside a real Postfix that retries after 50 minutes. Over a round trip of 6 s, the first mail to a new domain left after 7.5 s.

The guess was one deferral, and there were two. The ticket for the MX set is answered a moment before the mail host's address, which comes as a related name. So the first flush missed that address, and its ticket brought a second flush 1 s later. It cost no further round trip.
