# Learning the serial of a primary that declines queries

## The problem

A public report said that a catalog which Knot 3.2 generates was copied once and never again. `checks/mended/knots_catalog_is_read_only_once.py` showed it with Knot 3.2.6: a new member got NXDOMAIN, and `transfer-failed` said that Knot "is not authoritative for the zone".

Knot refuses a catalog's SOA over UDP. The gateway then read the SOA that opens an IXFR, as it has since [a hidden BIND did the same](bugs/refused_soa_query_stops_following.md). But it demanded the AA flag there too, and Knot sets none in transfers before 3.4.11.

That is one case of a kind: the first copy needs only an AXFR, while every later check needed more. Any primary in between was copied once. We scripted the other ways to decline, and 10 of 14 new cases in `SoaQueriesTest` failed.

| the primary | before | now |
|---|---|---|
| refuses the query, and flags no transfer | copied once | followed |
| answers the query with NODATA or NXDOMAIN | copied once | followed |
| answers it from a cache, with no AA | copied once | followed, at the transfer's serial |
| gives an error or an empty reply to all but AXFR | copied once | followed |
| closes the connection on all but AXFR | copied once | followed |
| has the zone only in its cache | alarm | alarm |

Only the first row was seen on a real server.

## Options

| option | verdict |
|---|---|
| Ask for the SOA again over TCP after a refusal | Knot would answer. But it mends that row alone, and costs a hidden BIND one more refusal in its log at each check. |
| Drop the demand for AA everywhere | A resolver's cached SOA would then confirm a zone that has changed. |
| Demand AA of a query only, and go on to an IXFR and then an AXFR whenever the server is there but gives no SOA | Chosen. No cache gives a transfer. A check now needs no more than the first copy did. |

A silent server is not asked for a transfer, or each check of a dead primary would wait out two more timeouts.

The cost is that a primary with nothing but AXFR begins one at each check, which the gateway drops after the first message.
