# A miss and the host's search list

## The problem

A miss is SERVFAIL. glibc then tries the next search domain, so with `search earth mars` the name `db` was `db.mars` at first and
`db.earth` after the reply. One name led to two machines.

## Every reply that we could think of

A mock server, in a network namespace, gave one kind of reply for all names under `earth`, and an address for `db.mars` and
`*.apps.mars`. Clients: glibc 2.36, musl 1.2.3, and systemd-resolved 252, both asked directly (as nss-resolve does) and through its stub.
Case A is `db` with `search earth mars`. Case B is `mail.earth` with `search apps.mars`. The table lists the cases that gave the wrong machine.

| reply | glibc | musl | resolved | glibc through its stub |
|---|---|---|---|---|
| SERVFAIL | A, B | | A | A, B |
| REFUSED, NOTIMP, FORMERR, NOTAUTH, YXDOMAIN | B | | A | B |
| NXDOMAIN | A, B | A | A | A, B |
| NODATA | A, B | | | A, B |
| silence | B | | no result in 8 s | B |
| TC, and then TCP closed | B | | A | B |
| NOERROR with neither AA nor RA | B | | | A, B |
| a CNAME that leads nowhere | | | | A, B |
| NOERROR with a record of another type | | | | A, B |

## The choice

No reply is safe everywhere. We had hoped for REFUSED, which does end glibc's walk through the list. But glibc goes on to the list after any
failure of a dotted name, and resolved tries the next domain after any error code. REFUSED also means "ask another node" here.
The last two rows come nearest. Both are lies: programs get "no such name", which is final, so mail would bounce where it should wait.

So the reply stays SERVFAIL, and `docs/guide/hosts.md` gives a set-up that is safe: one search domain, held whole and with no wildcard, or none.
With `search mars`, `search .` or a final dot, all four clients gave a temporary failure for a miss, and never another machine.
`search mars earth` was right too, but the documented rule does not depend on an order that DHCP and VPNs rearrange.

## Later: a wildcard does not answer a name that has just failed

The rule above left case B to the operator, and `search_list_gives_wildcards_address` showed it in plain use: glibc connected to the wildcard's address for a whole outage.
No reply to the miss stops glibc, but the gateway sees both queries. So it remembers each failure by address and name, and fails a wildcard's answer to a name that begins with one.

| choice | why |
|---|---|
| Only a wildcard's answer fails | A real name may be what the host meant. Other lookups pay one test of a byte that they have just read. |
| A table of 65,536 words in each gateway, and nothing replicated | glibc asks every server at each step. A flood only overwrites entries, and the second query comes within milliseconds. |
| Any SERVFAIL counts, and a miss that is refused | glibc goes on after all of them. |
| 2 s, and not the 10 s first planned | Behind one cache, any host's miss of `www.example.com` stops `www.example.com.proxy.tharsis`. |
| Longer by the time for which the failure has repeated, and one more wait | With its first server dead, glibc waits 1 to 5 s before each try of each name, so 2 s would let the last try through. A fixed 12 s held for the default options, but real glibc with `timeout:3 attempts:4` got the wildcard. |
| A refused wildcard does not prolong its own refusal | A program that retried each second would never get its answer. |

A gateway that is behind passes lookups to a peer, whose answer does not say whether it is a wildcard's. It then fails any answer to such a name.

It cannot help a host that tries its search list first, as with `ndots:5`: nothing has failed yet. With a dead first server and `timeout:2 attempts:1`, glibc still gets the wildcard: one failure does not show that the host is slow. Tests: `SearchListsTest`.

An independent check found that a search domain which is fetched on demand still gave the wildcard's address, from the second try on. A fetched name does not say whether a wildcard made it, so it is now withheld too. A fetched name of three labels or more therefore pays a hash and a read of the table for each label past the second. Marking such names on the link would spare that, but origins at 0.6 would send no mark.

## Later still: count the tries

A host with `attempts:1` and a dead first server fails once, and asks the longer name up to 50 s later. So does any host whose waits are over 7 s. The time that a failure has repeated says nothing of either.

| option | verdict |
|---|---|
| remember every failure for a minute | `www.google.com.hk` would be lost for a minute to all hosts behind a cache, after one miss of `www.google.com`. Five slow tries would outlast even that. |
| a minute only while a peer is dead | The host's first server need not be a gateway. |
| leave out a retry that has the same ID and comes at once | It would spare a quick host its one failed lookup, but needs an entry for each type, and caches draw new IDs. |
| **2 s, and then as many failures as the shorter name had, each within a minute of the last** | Chosen. A resolver tries each name of its list equally often, so this needs no guess at its timeout. A host that meant the longer name loses one lookup for each that failed, and never more than 15 tries. |

It replaces the rule about repeats. Entries must now live for a minute, so a new one takes the oldest of four slots, where it used to overwrite whatever was in its one. The test of slow hosts now makes every try of both names, at waits of 1 to 50 s.

An independent check found a cost in ordinary use. A name such as `www.shop.earth` is often an alias of `www.shop.earth.cdn.earth`. Unbound's retries in a short outage took the count to 15, and it then asked for the target by name: four lookups failed over 24 s, after the name had come.
Forgetting a failure once its name is answered would cost every lookup a read of the table, and would let through a slow host that is still on its way. So an answer that leads to such a target cancels the tries of that one pair.

## In 0.8: only a known wildcard's answer is withheld

Withholding every fetched name failed real ones: a miss of `shop.com` failed the held `shop.com.au` for all hosts behind one cache. So the guard now needs to know that a wildcard made the answer.

| question | chosen | lost |
|---|---|---|
| How does a partial replica know? | The origin adds a note to a wildcard's verdict. Older versions pass it on unread. | A list of search domains in the config: a new option, and wrong by default. |
| How does a gateway that passes lookups on know? | It tells the peer that the query follows a failure, and the peer withholds. | A mark in the peer's reply, which a gateway that has yet to switch would pass to the host. |
| What arms the guard? | Any query that the data does not answer at once, noted as it is looked up. | Every refusal: `db.prod` is rightly refused as in no zone, and `db.prod.tharsis` must then be answered. |

A held miss that ends in NXDOMAIN disarms the guard, since the search list is then right to go on.

**Cost.** Outside names have no mark, nor have names that were fetched from an origin at 0.7, until that origin is upgraded and heard. A search domain among those can lead a host to a wildcard's address. The brief's promise to answer a held name comes first. A query that an overloaded gateway drops unread arms nothing.
