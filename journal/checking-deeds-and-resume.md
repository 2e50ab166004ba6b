# Checking deeds and resume

An independent check read the code of [deeds](deeds.md) and [resume](resume.md), and then followed the manual on real processes.
It found one kind of loss, which could be reached in three ways, and mended it. It found no leak and no wrong answer.

## The promises, and how each was tried

The labs had three islands of one gateway, with the authority between the other two. The new island was made with `init` and `form`, beside one other.

| promise | tried | result |
|---|---|---|
| Only the holder gives a suffix away, and the zone goes on from the same serial. | a move by the manual's steps | held. The names missed everywhere in between |
| A move that is called off is served again unasked. | the suffix put back before `zone add` | held |
| What was hidden stays hidden, whichever file is added. | an export without its mark, at a newly formed island; another file, across the switch from 0.4 | held. A suffix whose old island had not been heard came closed |
| No island answers from an outdated holder. | the giver restored from before the move, with its link down, and `resume --all --except` | held, before and after the link returned |
| A restored island serves nothing of its own until `resume`, which needs no link. | the same | held |
| A first founding takes the usual commands, and a second fails closed. | `form` again, with the data and the `.epoch` file deleted | held |
| No client sees an older serial. | a file at serial 3 for a zone at 50, in a move that began under 0.4 | the island that had shown 50 missed, under `older-serial`. The new island had never shown the zone, and served 3 |
| No acknowledged update is lost without `--force`. | see below | **broken** |

## The loss

A plain `zone remove` dropped an outdated zone as soon as its new island listed any zone at that apex. That is sound if a deed named the copy's version, since the new island
then took that version or was forced to take another. The code assumed that every outdated zone had been named so. Three were not:

1. **A move that began under 0.4.** That version's manual allowed an earlier export to be added at once. The old island, cut off, took an update, and all three islands switched.
   Its alarm then said to remove the zone, and that order dropped the update. 0.4 refused it. This was seen on real processes.
2. **A new island.** It adds the right export under a closed suffix, which takes updates. When the deed's papers came, the digest no longer matched. So the zone stopped,
   and the removal that the alarm asked for dropped the updates. This needs no fault at all.
3. **An island that forgot its deed** and went on taking updates, as after a rollback of its disks.

The second and third were found by reading. `UnpromisedCopyTest` has all three, and `DeedsStepTest` has the first from real rows of format 4.

| option | verdict |
|---|---|
| Refuse while the standing deed has no giver. It stores nothing. | It fails once the suffix moves on, and misses the second way. |
| Note a zone as unpromised if the deed that outdates it has no giver. | Built first. It misses the third way, where the deed is the island's own. |
| Note every zone that is outdated while it is served, unless by the island's own signing. | Built second, to spare a restored giver `--force`. It misses the third way if the island is then restored, which is what the runbook advises after a rollback. |
| Note the zones that the island signs over, and trust no other. | Chosen. It asks for evidence, and needs no step in the converter. Only `--force` removes another copy, and its alarm says why. |

A refusal alone would still stop the new island's zone for no reason. So an island remembers the first digest of a zone that it adds under a closed suffix,
and goes on with the zone if the papers name that. On real processes the zone then kept its update, the hidden zone stayed hidden, and the old island dropped its copies unasked.

It costs one set and one map in the feeds' settings, and `--force` for the old copy after a restore from before the move, or in a move that began under 0.4.

## Wrong guesses

- A deed's patterns replace the taker's own, so a `hide` that was given ahead of the move seemed sure to be withdrawn. It is refused instead, and the manual now says so.
- The converter drops what 0.4 had been told about hidden zones ahead of their move. Such a suffix arrives with no deed, so it is closed.

## Where the manual misled

- It had no steps for moving a part of a zone. If the suffix is no zone's apex, no alarm comes, and its names are refused everywhere until the new island adds a zone. None is denied.
  That is now mended: the deed promises a zone at such a suffix, so its names miss under `zone-awaited`. It does not if zones below the suffix go with it and the zone above has no name there, since that would add a step to an ordinary move.
- The changelog said to end a move from 0.4 with `zone add` and `zone remove`, which is the loss above.

## Not tried

Merged names, `salvage`, `form --rebuilt`, two authorities, islands of three gateways, and moves of signed, followed or resolvers' zones were not run here.
Nor were statements that arrive in different orders, or reloads, beyond the restarts in the new tests. The reading of the deeds, lists and claims showed no fault of those two kinds.
