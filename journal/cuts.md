# A cut ends only on evidence

When a zone was merged, moved, covered or not yet heard of, a zone above denied names that exist. Eighteen scripts showed it.
Only an island that had seen a cut end was protected, and two earlier patches had each left narrower cases.

**The rule.** An island denies a name only if it knows that no zone lies between. Otherwise the name misses.

## Design

| part | what it does |
|---|---|
| `Seaming`, `Seam` | Where a listing, a mark or another island's suffix ends, the origin notes the name and the version of the zone above. Seams travel with the list, through hubs too. A zone keeps 16. Older and hidden ones fold into one at its apex. |
| `Remnants` | A whole or partial replica from before a seam gets a remnant there, in the same log entry. A zone that a reply told of ends only with a later list. |
| `UnknownCuts` | A zone whose cuts are unknown gives a miss in place of NXDOMAIN. That is a local or built-in zone under an unlisted, moving or closed suffix; a local zone over unheard sites; an own zone under `awaits-joins`; and a replica behind a folded seam. |
| `Homes`, `ReplyReader` | No seal of a parent gets ahead of the news of a cut. A sweep drops names that have left. A child with untold news goes ahead as an empty section. Any section that shows a zone makes its cut, even if its seal is refused. |

| option | verdict |
|---|---|
| withhold a parent that is behind a seam | One removal could darken it for a blackout. |
| sign the seams | An island at 0.5.0 would reject the list's root. A false seam only makes names miss until the listed sequence. |
| one seam a zone, at its apex | Every removal would stop all denials of a replica that is behind. Kept only for folding. |
| let wildcards miss too while cuts are unknown | A local zone's wildcard names are the island's own, and must resolve through a blackout. |
| ask the origin for a name whose cuts are unknown | Private names would cross the link. Such a ticket waits for the claim to change. |

## How it was tested

`ShiftingCutsTest` draws splits, merges, moves, local zones, subscriptions, restarts, backlogs and outages over six islands.
After every change to the zones of the four that only ask, it checks that no name which has always existed is denied or refused.
All 30 of its seeds fail on the code before the rule, and 200 pass with it.
`-Dcuts.seeds=N` runs more. The main simulation has no new draw. `CutsTest` and `UnknownSitesTest` have the directed cases.

The seeds found a hole in the first design: a parent's seal was taken while its child's, in the same reply, was refused for a repair.
The first guess was that the child's section came in a later reply. That can happen too by reading, and the empty section covers it, but no test reaches it.

Seed 36 of the main simulation found another: a reply that was dated by a clock 15 hours ahead kept its remnant after the clock was set back.
Such a remnant now also ends with a list that is known to have been made since the reply arrived.

## Cost

- On the link, a seam is its name and 3 to 12 bytes. A zone's seams, 17 at most, go with a complete list and again when one is added. An empty section is the apex and about 3 bytes.
- Each seal of a partial replica writes one small row. While a feed has remnants, every log entry reviews them.

| lookups that now miss | until |
|---|---|
| names at and below a seam | the replica above reaches it |
| all absent names of a replica that is behind a folded seam | the same |
| names of a removed zone that only replies told of | the next list |
| absent private names, and absent names of a local zone | the holder's first list, the end of a move, or `publish` of a closed suffix. An island that has never had a link waits for one |
| absent names of a new local zone over an area | one round trip to headquarters |
| a headquarters' absent names after `resume --no-wait` | its joins are back |

## What is left

- `restore_denies_first_site`: a backup that shows no fleet raises no `awaits-joins`. Nothing in it tells a future headquarters from any other authority, so a fix would make every restored authority's absent names miss through a blackout. No fix was built.
- While cuts are unknown, an empty non-terminal still answers for a name of the unknown zone. So does a wildcard or a delegation, [except in a local zone](bugs/wildcard-answers-for-unknown-zone.md).
- Under `resume --no-wait`, other islands' whole replicas still deny a forgotten site's names.
- A local zone strictly below an area does not wait to learn whether a site holds its own name, as asking would tell that name.
- A closed suffix counts only if its mark is at the suffix. A zone that `resume --except` left out does not hold back a local zone below it.
- An origin or hub at 0.5.0 passes on no seams, and merges from before the upgrade have none.
- KW26 is [mended at the restored island](bugs/restore_denies_new_catalog_member.md), but not at whole replicas.
- KW27: a zone that is removed before its holder hears of the offer cannot be told from any other removal.
- The lead about a root replica that a reply made before the first list is covered by `UnknownCuts`, as `LocalZonesTest` shows. The lead about a removed site that an excerpt never knew was not tried.
