# Keys for some names, and who changed what

## The problem

A key could be limited only to zones. The key that certbot needs for one TXT record replaced an address in its zone, and `history` showed that change with no time, key or address.

## Where the rule is judged

Keys are in each gateway's secrets file, and not in the replicated state, so the log cannot look one up.

| option | verdict |
|---|---|
| Judge the exact change as it is applied | Each request would carry the key's list of names. A forbidden edit that changes nothing would pass, and fail on another day. |
| Judge everything at the gateway | A deletion of all of a name's sets depends on what is there when it is applied. Kea ends each lease with one. |
| **Judge the stated edits at the gateway, and log the key's types for that one case** | Chosen. `Updater` does it for RFC 2136, HTTP and loads alike. |

A load needs `admin`, which also removes zones and takes backups. So a token with names or types loses every order but the load, the export and the history. A load may state any serial, as files must, but may not change the SOA's other fields.

## Where the author is kept

| option | verdict |
|---|---|
| In the transaction | It would enter the hash chain, and cross every link with hosts' addresses in it. |
| In a table of its own | One more write for each command, and a second rule for dropping it. |
| **In the header of the history's block** | Chosen. A header is written anyway, stays on the island, and goes with its block. A run of changes by one client costs about 25 bytes. |

Retention counts only a block's transactions, so the authors come on top of it.

## Checks

`DelegatedKeysIT` runs Kea's DDNS server, and certbot against the ACME server Pebble. The simulation's side zones are written with a key for one name, which also tries another.

An independent check found that a load by a token with few names could state any newer serial, and so take the serial round past outside secondaries. Such a load may now raise it by one at most.
