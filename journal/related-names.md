# Related names in the same reply

**The problem.** A held name takes milliseconds, so what people wait for is a miss, and one job has several in a row. A client learns the second name only from the first answer. With real processes and a 6 s round trip:

| job | round trips before | now |
|---|---|---|
| checking a mail's SPF and DMARC | 9 | 1 |
| delivering a mail, with TLSA and MTA-STS | 5 | 1 |
| SRV; NAPTR or HTTPS | 2; 3 | 1 |

Nine round trips are up to 6.6 hours at Mars.

## Who follows the links

| option | verdict |
|---|---|
| The asking island wishes for them when the verdict comes. | A round trip for each level of the tree. Kept only for names of a third island, which the origin cannot send. |
| A small zone is copied whole at its first miss. | Mail crosses zones, outside names have none, and misses would use up the 1,000 patterns. |
| The origin subscribes the island unasked, as for an alias's target. | Chosen. Such a name is an ordinary subscription, so seals, hiding, sweeps and expiry need no new rule, and an island at 0.6 would understand it. |

## The bound

An SPF tree can be endless, and can change every second.

| option | verdict |
|---|---|
| A depth counter, as for aliases. | It fails for outside names: each verdict comes in a later command, which starts at depth 0. |
| Each subscription stores a share. A name keeps a quarter for later changes, and those that lead further divide the rest. | A prototype passed the three jobs. But shares that are not spent are lost, so it needed twice the allowance, and a list of which names lead further. An SRV target that is itself a mail domain then came with no share, and its mail took a trip for each include. |
| One count for each request, on which all its related names draw. | Chosen. Nothing is lost, every name may lead further, and a new MX host has what is left. |

A watch stores its *root*, the name that was asked for. The count has a row only once a second name depends on it, so a plain address costs one byte. The row goes with the root's subscription. Names are taken breadth first, so a huge tree cannot crowd out `_dmarc`.

**Requests in bulk get an allowance too.** The first design gave none past a host's first 256 pending names. But a mail server after a conjunction is exactly such a host. A flood of junk brings nothing along, since absent names lead nowhere, and related names have no turn, so they push nothing out of a full resolver. Only upkeep, such as asking again after a restore, gets none.

**`mta-sts` follows `_mta-sts`,** and not the MX set. Few domains have a policy, and that saves one absent name for each.

**Not built:** a lighter weight for a related name once a host uses it. `used` cannot tell such a name from one of a flooding host. If it is pushed out, the next miss fetches it with that host's weight.

## Tests

`RelatedNamesTest`, and the story `Mailing` in the simulation, with `RELATED_IS_BOUNDED` and `JOB_TAKES_ONE_TRIP`. Every modelled zone's apex has MX records too, so related names are judged by all the promises.

## An independent check

It tried pins and related names behind a hub, into a hidden zone, and with a real 0.6 on either side, and found no defect. It did not try moves, restores or caps, and did not read the packing or the state off the heap.

Seed 20101209 broke `RELATED_IS_BOUNDED`, and the check was wrong. A hub gave up a whole copy and kept a pinned name, for which no request had ever left. Such a name now counts as one request.

## A request that overtakes an `unsubscribe`

In seed 30300319 at 0df4812a, an island gave up a whole zone and missed in it at once. The origin still took the zone to be whole there, and skipped the related names. A request shows that its own zone is not whole, so those are now sent, as that zone's keys already were. Related names in another zone that was given up at the same time still take a second trip.
