# A second look at state, hiding and recovery

After format 3 was built, the code for tickets, resolvers, partial replicas and configs was read again, and real processes were driven with stock clients.
The runs were on one machine and on small islands, so they say nothing about speed.

## What held

| what was tried | result |
|---|---|
| Signed updates of 1,885 to 61,068 bytes over UDP, to gateways on `[::]`, `0.0.0.0`, `[::1]` and one IPv4 address | All 42 were applied. |
| All 11 routes with a body, by `curl --http2` with and without chunks, and with prior knowledge | No body was lost. Two orders whose bodies were cut off changed nothing. |
| Unbound with `serve-expired`, after its upstream was killed | The zone aged, went stale at its bound, and recovered. |
| Three gateways through three restores from two backups, an unsubscribe, a salvage and full disks | A reader that kept its place missed no answer and got none twice. |
| One changed bit in each of 15 kinds of file, and in a file of large values | Three gateways mended each kind that was present. No wrong record was served. |
| `hide` behind a hub, while the last link was down | The zone left both islands, and a later change was not shown at either. |

## What did not

| finding | how it showed | what was done |
|---|---|---|
| A restore published a zone that the config hid. | Another island read it, with no alarm. | See [config edits](config-edits.md). |
| An override of a delegated name crossed the link. | The site's resolver asked the gateway, and the way out stored the reply. | The leader takes such a reply for a failure. Denying every overridden name to other islands was rejected, since most resolvers never see the override. |
| NXDOMAIN for A and NODATA for the other types was stored as absence. | TXT got NXDOMAIN. | A name is absent only if every type is denied. |
| A backup met a damaged file, and the gateway did nothing until its next check. | Two backups in a row were refused. | The backup starts that check. |
| A restored replica of a resolver's zone stayed withheld. | A seed of the simulation kept a ticket open. | A miss now asks. A repair at the restore was rejected, because the origin's version is not known then and 0.1 has no repairs. |

## Still open

- A lone gateway serves nothing wrong from a damaged checkpoint or log, but cannot be salvaged either, even if the damage is in history that nobody needs.
- A resolver that denies every fetched type of a name is believed for the other types too.

## A test that waited for a repair that was not needed

On two cores, `aDamagedTableOfTheStateMends` once waited for two minutes. In 24 repeats that printed the tables' sizes, three hung. In each the newest table, which the test damaged, had 1,480 bytes and none of the written rows.
Our first guess was that the rows had been flushed early, and we made the test write until the newest table was large. Then the other case failed, as its newest table was in no checkpoint.
One cause fits both: RocksDB compacts the founding's table of 1,511 bytes in the background, and the result may be numbered last. The test now damages the largest table, and its assertions are the same.
