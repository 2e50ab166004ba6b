# Only its holder gives a suffix away

## The problem

In c1116320 an authority changed a suffix's owner by changing two entries, behind the old island's back. Every other part then had to guess what that island had, what it hid,
and whether it had heard. Seven classes did the guessing, in 1,150 lines, with three control messages and a ten-minute timer. The README still had 14 lines about moves, and each of
the last fixes had added one: [first_islands_list_frees_zone_hidden_in_between](bugs/first_islands_list_frees_zone_hidden_in_between.md) and
[missed_turn_hides_published_zone](bugs/missed_turn_hides_published_zone.md) are the two ways to err about an island that never heard of its turn.

No amount of asking helps while an island can lose a suffix without knowing it. So it no longer can.

## The rule

An authority offers, and the holder signs a deed, in the log entry in which it freezes its zones. The deed's papers name each zone's digest and ceiling, and the hidden patterns.
Each zone list says which deeds it speaks for. A name is shown or denied only while the list and the directory agree.

Two holders at once are then impossible without a restore, since the taker learns of the deed after the giver has frozen. Nobody is asked anything afterwards, and nothing ends by time.

## Who numbers a deed

| option | |
|---|---|
| The holder counts: the last generation plus one | The first design. A restored giver signs a rival of the same generation, and parties that hear the two in different orders reject each other's successors for good. Accepting any former holder's word ends that, but lets a former holder, or whoever holds `.`, take a suffix back by counting faster. |
| Each offer names the generation that it replaces | Every offer must then be carried out in turn, so a move cannot be called off while the holder is out of reach. Two authorities' offers leave one stuck. |
| The authority numbers the offer by its clock, and the deed repeats that number | Chosen. A holder can sign only what an authority asked for. Rival deeds for one offer name the same taker, so all agree in any order. A holder signs only the newest offer, which skips the islands in between. |

Parties keep every offer that is later than the standing deed, because a deed for a replaced offer may still be on its way.

## Generation 0, and the converter

The plan was to give each converted deed the version of its party's entry. Two islands that convert with different versions of one entry then disagree on a generation for good, though nothing moved:
one waits for a list that names version 200, and the holder lists 100.

Instead a suffix that has never been offered has no record at all. Its holder is whoever's entry lists it, as before, at generation 0. An offer goes ahead of the changed entries, and pins the deed that it replaces.
So the directory needs no conversion, old statements keep their meaning and their signatures, and a federation in which nothing moves stores and sends nothing more than the list's few bytes, once.
An old statement that is still travelling at the switch does move a suffix with no deed. Its taker then holds it closed, and others miss until that island's next list.

## What a list says

| option | |
|---|---|
| The deeds themselves, with their signatures | A list would be a second way for statements to travel, with its own rules of trust. |
| Only what differs from the founding | It is free for seeded and converted lists, but reads silence as a fact. A rebuilt island does not know what it once held. |
| The suffixes that the origin holds, each with the generation since when, and the foreign ones directly below | Chosen. An origin can only disclaim, so no signature but the list's is needed. Whichever of list and directory is the older, the names miss. |

At first lists were to match on the generation. But when a parent suffix leaves and a child stays, the holder signs the child to itself, and every replica would have been dropped and copied again if the deed came before the list.
So a deed also has `since`, which such a deed inherits.

The part is sent only when it changes. A converted list has none, keeps its signature, and speaks for generation 0 alone.

## The giver's copy

| option | |
|---|---|
| Serve it, ageing, as before | It is an answer from an outdated holder. |
| Drop it when the taker lists the zone | The taker may have forced another file. |
| Refuse `zone remove` until the taker lists it | An operator who removes straight after the addition fails for a light time, and a hidden zone is never listed. |
| Allow the removal after an export, as before | An export is no evidence that the file arrived. |
| `zone remove` takes effect when the taker lists the zone | Built first, in `Let only a suffix's holder give it away`. `zone_that_moves_back_serves_old_records_for_good` failed on it: the giver's own hosts missed the zone until an operator got round to the removal. A hidden zone also needed `--force`. It stays as the way out. |
| The taker sends a receipt for the very version, and the giver drops its copy unasked | Chosen. It is one control message, works for hidden zones, and saves a step. A forced file gets no receipt. |

A suffix that comes back with the very digest of the frozen copy revives it, so calling a move off takes one order. A suffix that nobody is to have stays with its holder.
The alternative, a deed to nobody, refused tickets between two orders and lost the patterns.

## Merged names

A suffix keeps a root or `arpa` zone from denying the names below it. A partial replica could not tell whether that zone had any, so [it refused them](bugs/merged-into-a-catch-all.md), and asking for all would have made
every mistyped name a ticket. The list now has one bit for each suffix. Only then does a partial replica ask. The origin tells a wildcard's answer as absent, and the replica shows records or a refusal.
The bit travels with the next heartbeat, so the first such name is refused until then, as any change is unseen until it arrives.

## What the checks found

The simulation's `Move` now passes a suffix on before its taker has the zone, hides and publishes it at its holder, and adds only the export that the deed promised. `Shuffle` does that densely, with cuts and restores from older backups.

- 3 of the first 96 `Shuffle` runs refused a ticket. A reply had come from the holder while the asker still had its own frozen copy, and was taken for a denial.
- Reading that case showed another: a taker that has not heard of the offer refuses a name, and its next list overtakes the refusal. A refusal under a moved suffix now counts only if it is later than the list.
- An island that is formed from an export has the deed before its papers. Its first file, such as the empty zone from `init`, would have passed for the promised zone, and the giver's removal would then have taken effect. Such a suffix is closed until the papers come, and they outdate a zone with another digest.
- I had argued that taking deeds from the present holder alone must converge, since that island signs the newest offer too. Seed 98 showed that it need not: it may have heard a rolled-back island's rival deed first, and then has nothing to sign,
  while others wait for it for good. A countersignature would need rejected statements to be kept and tried again. So a deed now stands from any island that has held the suffix or been offered it, which does not depend on the order of hearing.
  Such an island can only hasten a move that an authority has ordered, and never to itself. The taker then holds the suffix closed.
- Any party could have signed a copy of a known deed with papers of its own. A deed now names its giver.
- On a lab, a restore renumbered the giver's frozen zone, so its export was no longer the version in the deed. An outdated zone now keeps its serial, and is not revived while it is below its floor.
- A map with names as keys was written but could not be read, so no lab started. The unit tests had not yet run.

## An entry without its offer

In 6829ac73 seed 98 never finished a move. The authority's clock had been 28 minutes ahead, so its next generations were the last one plus one. It offered the suffix to Luna, its disks went back,
and it offered the suffix to Earth under the same generation. Luna's deed won the tie, while Earth's entry stood. So the entries chose Earth, Luna held the suffix, no offer was open, and the authority raised no alarm about it.
Two authorities reach that state with no fault: one gives a suffix away, while the other gives it to a third island and takes it back.

| option | |
|---|---|
| Break the tie otherwise | The forgotten branch may have used any number of generations, and two authorities need no tie. |
| An authority offers again unasked | It cannot tell which order is meant. It would also carry out its `--local` entries, and undo another authority's offer that it hears ahead of the entries. |
| Raise `suffix-unoffered` | Chosen, as for `suffix-vacant`. `party add` with an unchanged entry already made the missing offer. The simulated operator gives it only while that alarm stands. |

## What stays

A holder that removes a zone before it has signed has removed it, and the zone is denied. That island, and any that hears it, holds the same bytes whether or not an offer is on its way.

An operator who resumes a suffix that had left gets a second holder, until that island hears its own deed again. Its zones are then outdated for good.

## The cost

- A move waits for the old island. Where the authority is another island, the deed comes one round trip after the order.
- The old island's own hosts miss the zone during the move, as all others do. They used to get the old copy.
- An earlier export can no longer be added ahead without `--force`.
- Each move leaves a statement of at least 1 KiB in every party's log.
- The new classes are about as long as those that went. The gain is that none of them guesses.
