# A zone that lacks names answers what it has, and denies nothing there

## The problem

An island sometimes knows that a zone lacks names, and had only two ways to act on that. It could let every name miss, or let the zone deny them. Each was wrong somewhere.

| case | what happened | shown by |
|---|---|---|
| A primary's serial is mistyped, in an edit that adds a name | Every island denied the name and gave old addresses, unmarked, for two days | `primary_behind_passes_for_fresh` |
| A first copy is under way | The zone above denied its names | `FollowedMoveTest` |
| It fails, and the zone above has one name there | That zone denied all the others | the same |
| It fails, and the zone above gains a name there | The confirmed update was served nowhere | `failed_first_copy_takes_wildcard_names` |
| Over 10,000 fail | The zone above denied the rest | `FollowedMoveTest` |
| A refused version of a catalog adds a member | The zone above denied its names | `PrimaryBehindTest` |

[Withholding the zone](bugs/waiting-zone-denies-names.md) had been tried, and undone: one typo took a whole zone down.

## The rule

A *caveat* at a name says that the zone around it may lack names at or below it. Names, wildcards, DNAMEs and delegations answer as before. Only NXDOMAIN turns into a miss. The origin parks other islands' requests for such names, and tickets wake when the caveat ends.

A zone under `primary-behind` is also dated two bounds back, so that its old records are marked stale at once. Existing messages carry that. An address that merely lags behind a silent one causes neither.

## Where to put the caveat

| option | verdict |
|---|---|
| At the apex of a zone under `primary-behind` | It needs no transfer. But if that zone is the hosts' search domain, one typo turns every denial into SERVFAIL and a ticket, and search lists stop. |
| At the names that the refused version adds | Chosen. It costs one AXFR for each refused SOA, and one an hour. Past 1,000 names, or with no copy, the caveat goes to the apex. |
| On the zone above, once 100 first copies wait | A catalog of 101 members would stop that zone's denials. It folds at 10,000 instead, the old bound. |

A caveat is folded when it is set, and stored so. Folding the whole set whenever it passes the bound would have needed a table from each name to the zone above. That table changes as zones come and go, so a gateway that had restarted could have differed from its peers.

## How to carry it

| option | verdict |
|---|---|
| A new state of a claim | Claims end the zone above, and all are worked out again at each change. That is why 10,000 failed copies take minutes, and every catalog would have paid it. |
| A specially named entry among the list's signed deeds | A hub of 0.6 would pass it on unread. But each change has every subscriber hash all entries and review its claims, and long names leave no room for the marking label. |
| A seam | A zone keeps 16, and the one at its apex stops wildcards. |
| All of a zone's caveats, whenever one changes | 10,000 names in each bulletin, while a catalog comes in. |
| Unsigned changes at the end of the bulletin | Chosen. One change among 10,000 caveats costs under 1,000 bytes with its heartbeat (`CaveatsTest`). |

Two things were missing from the first sketch, and reading found both.

- **A list overtakes its transactions.** The heartbeat that ends a caveat comes before the update that adds the name. In between, a replica would deny the name, and answer its tickets so. An ended caveat therefore lingers until the replica has that list's sequence. With that wait taken out, `aReplicaDeniesNothingUntilItHasTheVersionThatEndedTheCaveat` fails.
- **A session skips the list if the roots are equal,** and caveats are not under the root. A change that was lost with the last session would have been lost for good. Now the whole list is sent if either end has a caveat.

## At scale, and beside 0.6

Earth followed a catalog of 12,000 members at BIND, while a client asked for 127 of them in turn. Each build ran once, on a shared machine.

| build | false denials | all members in | slowest update meanwhile |
|---|---|---|---|
| 0.6 | 3,734 | 36 s | 70 ms |
| with caveats | 0 | 40 s | 80 ms |

`checks/mended/primary_behind_beside_0_6.py` upgrades an island that is already under `primary-behind`. A partial replica at 0.6 gives a ticket, since the origin parks its request.

## What stays

A failed first copy is still *reserved* where the zone above has no names, so that all its names miss. That also keeps back a delegation, and islands of 0.6 heed it. The reservation ends in the log entry in which the zone above gains a name there.

A whole replica at 0.6, or behind a hub at 0.6, denies the other names as before. A type that the refused version adds to an existing name is denied, marked stale. Letting those miss would fail the AAAA query of every name under a caveat at an apex.

## Comparing whole

A new leader used to wait for a time that the zone's name fixed, so a change of leader could double the wait for a comparison. The time of the last one is now in the log, and the next is due after half the bound, or an hour if that is longer. That doubles the transfers: one a day by default. A zone with no such time, as after the upgrade, is compared at once.

## What an independent check found

With no zone above it, as at a suffix's own apex, a zone's names were refused while its first copy was under way. A caveat needed a zone around the name. It now makes a name that is in no zone miss too (`CaveatsTest.soDoesOneThatHasNoZoneAboveIt`).

It saw no other fault with a mistyped serial through a hub, restarts, hiding, restores and a move, with a refused catalog, or with twelve odd but sound steps at BIND.

## What the simulation found

In seed 9600179 a leader whose clock had jumped could not log the lacking names, and reported the alarm all the same. The name was denied under the alarm until the next try. Reading that code showed worse: names that the log ignored as outdated were remembered as logged, and not sent again for an hour. A check that cannot log them now reports nothing, and is repeated.

## In 0.8: wildcards and types

A caveat now stops every answer that rests on the absence which it names. So a wildcard above the caveat misses, and so does the denial of a type that a refused version adds. A caveat at an apex still stops no wildcard, since none lies above it, and no AAAA query, since it names no type.

| how to carry a type | verdict |
|---|---|
| A field beside each caveat's name | It changes two tables, the checkpoint and the bulletin, and a hub at 0.7 would drop it. |
| The types that a verdict speaks for, as for outside names | Whole replicas have no verdicts, and each would change without a serial. |
| A label of five bytes in front of the name (`TypeMark`) | Chosen. Nothing else changes, and 0.7 passes it on as a name that nobody asks for. |

Names that are folded to the apex bring a mark of the type ANY, which stops that zone's wildcards. Each type is folded to the apex by itself, past 1,000 names. So a version that adds AAAA to every name stops only the denials of AAAA.

The origin still answers a request for a name that lacks a type, since its other types are right. So an island whose reply overtakes the list denies that type, marked stale, until the list comes. A version that could not be copied names no types.
