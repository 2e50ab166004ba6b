# A hub keeps a spare copy of each zone

## The problem

A rover that subscribed in a conjunction got nothing, though Tharsis held the zone 10 ms away. A full copy is believed only under its origin's seal, and a hub threw each sealed copy away unless a subscriber was waiting for it. In a trial with three zones, 0.6 gave the rover none.

## Options

| option | verdict |
|---|---|
| The hub seals a copy itself | The outpost would have to trust it, and feeds would stop being verifiable. |
| The hub builds a copy from its replica, and the outpost checks it against a signed head | A head's digest is a sum of hashes, which guards against accidents but not against forgery. |
| The hub encodes its replica again, to get the bytes that the origin sealed | The zone has moved on since, and the order of names is not fixed. |
| **The hub keeps the sealed copy and the history since** | Chosen. It needs no trust and no new message, and works with an origin of 0.6. |

## The rule

`SpareCopies` has it. The leader turns it on for a feed if its config allows, its disk has room and the plan puts an island behind it. That decision goes into the log, since a command may not read a config or a disk. The same command looks at every replica, so an upgrade, a new plan and an edit of the config all have idle zones asked for.

A throw-away prototype missed two things. It never dropped an old copy before the next came, so an origin that sent none made history grow without end. A copy now goes at twice the history at which the next is asked for. And it missed a lab's seeded zones, which no copy had brought. Asking for those at the start would have put a copy on every benchmark's link, so the founding seals one with the origin's key. It signs the first zone list too, since a hub passes on no unsigned one.

A zone that is behind its list asks for no copy, so a drain is not slowed by copies that would be old when they came.

## What it costs

One compressed copy on the hub's disk, and up to 40 times that in history at the hub and the origin. The link carries a copy for each 20 of history, and one of each zone when a hub of 0.6 is upgraded. `SpareCopiesTest` measures that one, and that an island with nobody behind it asks for none.

## A check that was wrong

Seeds 20001721 and 20002497 failed `HUB_GIVES_FIRST_COPY`. In both, the hub's disk had been full minutes before, so it was rightly keeping no copy. The pause stays, as a disk at its limit would otherwise fetch and drop every zone in a loop. `Conjunction` now lets that day pass first. The pause [now ends early](bugs/d14-no-spare-copy-for-a-day.md) where there is ample room.
