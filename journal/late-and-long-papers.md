# Papers that are late, long or second-hand

**The problem.** After [the last mends](mending-moves.md), a subscriber could still skip serials in four cases. Three got tests in `OddMovesTest`, which failed. The fourth needs a heap under 80 MB to fail at the size of its test in `FirstCopyTest`, and was not run so.

## Through a restored island

Such an island gives a ceiling above all that its lost life may have shown, and the taker took that for the last published serial. So it saw another version, and began a new strand.
The papers now name the serial that was last listed, and each island that does not list the zone passes that on. A strand that ignored serials would have needed no field, but 0.6 compares whole digests.
The test also showed that a restore dropped the followers of a zone that was only awaited. They now stay. `MovedSerials` no longer excuses either.

## Added before its papers

The zone began at sequence 0, and everything that leads a subscriber from tail to tail compares sequences.

| option | verdict |
|---|---|
| Refuse the addition. | A new island is formed from files and an export, before any papers can reach it. |
| Find every place by digest. | Nine comparisons of sequences would change, at both ends, and 0.6 would know none of them. |
| Translate the numbers when the zone leaves. | A question does not say which numbering it is in. |
| Always begin far beyond the giver's sequences. | A current subscriber would have to ask the giver about the gap, and an island that is replaced is often switched off. |
| Renumber the zone when the papers come. | Chosen. The suffix was closed, so nobody has seen the old numbers, and subscribers at 0.6 gain too. |

A history is renumbered by one offset in its extent, since rewriting its rows would hold up updates. Subscribers now also keep their earlier history through such a move.
A suffix that is closed for its papers is not signed over, as its next papers could name no follower.

If an operator opens the suffix first, the zone is listed far beyond the giver's sequences after all. A tail's end names the version after a gap, and a subscriber that has those records renumbers its replica and asks again.
Such an order still publishes only the present version, as the manual says. The last giver's tail is sent if it ends in that version. An earlier giver's is not: without the papers nobody can tell it that nothing was hidden in between. Its test, with changes at both, was taken out for that reason.

An independent check changed the zone first and opened the suffix afterwards, and the subscriber began at the opened version. That is the same rule: a closed suffix may have been changed to take something out. The manual now lists it among the orders that skip.

## Too many zones for a deed

Every party stores a deed, so its papers end at 4 MiB: about 35,000 zones with followers, or 60,000 without.

| option | verdict |
|---|---|
| Pack them more tightly. | It only moves the limit. |
| Take every island for a follower. | 2,000 sites times 50,000 zones. |
| Send the whole papers to the taker alone. | Chosen. They arrive as late papers do, and the suffix is closed until then. The deed keeps what fits, for a taker at 0.6. |

A deed of over 60,000 zones used to lose their digests and ceilings too, and no longer does.

## More edits than the heap can undo

Sealing the kept copy again under the new key would have mended only the retired key, and not a first copy that was never made. The undoing now works on a range of hashes, and halves the range when it holds 250,000.
It takes 16 MB instead of up to a quarter of the heap, and reads the history once more for each range.

## The independent check

It moved a zone there and back past absent subscribers, with 0.6 as giver, taker and subscriber, and killed the new island after a renumbering. Every serial arrived. Long papers were not tried on real processes.

## A tail that was given up too soon

Seed 20100033 then skipped 30 serials. A subscriber's first copy was still on a slow link when the origin asked whether its tail was needed. It had no replica, and said no. It now keeps silent until it has the list that tells of that tail.

A trace of seed 20201250 at ffee0820 showed the same cause: an island with no replica declined two tails and a first copy, and then got a copy of sequence 8. It also showed that the mend was too narrow. That island's list already told of a tail, but an earlier one, so it would still have declined a later. A subscriber now waits for the list that tells of that very end. It also declines no first copy until it has the list with that zone.

## Drawing them

The simulation now carries a deed ahead of its papers, in an export. Its links cannot carry 4 MiB, so in one seed of three a switch sends all papers as long ones go. The first 150 seeds with a move found three faults, each now in `OddMovesTest`.

| fault | mend |
|---|---|
| **A loss.** A giver's operator had ordered its copy removed once the taker had it. The suffix came back without papers, the unknown keeper passed for another island, and the only copy went. | No keeper is no other island. |
| When the papers then came, that copy was renumbered like a zone that had been added early, and its subscribers skipped. | A kept copy keeps its sequences. |
| A zone was published ahead of its papers and hidden again. They renumbered it backwards, and its subscribers withheld it for good. | A zone that was ever listed keeps its sequences. |

About 700 more seeds of all kinds then found three more.

| fault | mend |
|---|---|
| The mark of a closed suffix counted as the listing of its zone. So the zone's first version was forgotten, the papers renumbered it, and subscribers skipped (30100263 at 9475959d). | A mark is no listing. |
| That seed still skipped. The zone had passed through its only subscriber, which had no other follower to keep the strand for. So the next holder began a new strand, and an earlier giver withheld its tail. This needs no long papers. | An island keeps the strand of an awaited zone until it lists the zone. |
| An independent trial on real processes still skipped so. The subscriber had the first giver's tail, which did not yet lead to the second's, and dropped its replica as soon as it held the suffix. The simulation does not judge an island while it is the holder. | It first fetches the tails up to the papers' sequence, and keeps that history while the zone is awaited. |
| A giver's restore dropped long papers that were on their way, and the taker never signed the next deed (30100362, 30100674). | Once the giver's streams have begun anew since the offer, the next deed does not wait. |

Other failures were the drawn operator's. It opened the suffix and added some other file, which nothing can check before the papers come, so it now adds the last export or waits. An export also brings the giver's new keys, and the statement with the papers may be signed by a retired one. The suffix then stays closed until the operator opens it, as its alarm asks, so no deed is carried in a seed that rotates keys.
Nor is one carried that only its giver has. In seed 30200498 at 3fe26b09 that giver's disks went back, and the taker alone kept the deed, since an export's contents are not passed on. That is not mended.

Two more failures were the check's. It held a giver to be needed for changes that it had made under a closed suffix, which are never sent (30200839). It now goes by the last sequence before those. It also took a restored holder's leap for a skip if the zone was listed ahead of its papers, though the records were the same (34121295).

## Papers that never come

The wait for papers stalled seeds 20300324 and 20301148 at 6dca467d. An island whose disks had gone back signed a suffix over twice. The taker rightly disbelieved the second papers, and then waited for them, so it never signed the next deed. No alarm said that an offer was waiting.

| option | verdict |
|---|---|
| Have the simulation's operator open the suffix, as `suffix-closed` asks | Then a move needs an order at an island that is only passed through, and 0.6 needed none. |
| Guess from the deeds that the giver signed twice | A deed that came with an export looks the same, and its papers are on their way. |
| **The directory says that papers came and were of no use** | Chosen. It also covers papers that were sealed to a lost key. The suffix moves on closed. |

Seed 20301163 was a fault of the check. A restored island passed a suffix on closed, the next holder changed the zone, and a third opened it. Changes under a closed suffix are never sent, but the check excused them only if one island had both made them and opened it. It now follows a closed suffix from holder to holder.

## The second independent check

It read the mends, and walked a hub through cuts, kills, moves and a restore on real processes. It found the skip above at a subscriber that holds the suffix for a while, and that the model's slack for a lone gateway applied to every island. Both were mended.
In that case `history` now has every serial. A secondary from before the move may still be sent the whole zone, if the island showed fetched names of the zone in between: such serials count as perhaps reused.

Two remarks stand. A giver that is restored between the offer and its deed counts as having lost its papers, though they come, so a quick next move may not wait for them. Under a daily cap, an island with an open request does not join its hub, and so cannot in a blackout.

## The last campaigns

| seed | cause |
|---|---|
| 30501389 at 5c5f8c0e | **A skip.** [A tail overtook the holder's list](bugs/tail-overtakes-the-holders-list.md). |
| 30500124 at 5c5f8c0e | A lasting miss. [Long papers renumbered a kept copy backwards](bugs/long-papers-renumber-backwards.md). |
| 40003238 at 4e555b16 | The drawn operator's. `publish` opened a suffix ahead of its papers, and it came back to the only copy with papers that named no version. The operator now exports, removes and adds that copy, as the refusal advises. |
| 41001063 at 66cdebb3 | The check's. The sequence leapt, but the serial was the next and the records were the same. |
| 41002563 at 66cdebb3 | **A skip.** [The start of an older strand passed for the first version](bugs/start-of-a-strand-taken-for-the-first-version.md). |
| 41002864 at 66cdebb3 | A stall, which is not mended. An island signed on an offer that it had from an export. Its relay heard the deed before the offer, rejected it, and never judged it again. The first guess blamed the authority's restore, but `DeedAheadOfItsOfferTest` needs none. A `--local` order at the neighbour ends it. |
| 42001266 at 3e9692a1 | A stall, which is not mended. A suffix came back to an island, and the long papers of its earlier stay came after the new ones and took their place. The suffix stays closed until it is opened. The seed passes if `LongPapers.hear` keeps the later generation, but that came too late for this version. |
| 42003153 at 3e9692a1 | A stall, which is not mended and has no test. The giver was restored with its long papers still queued, before its first contact with the taker. So the taker saw no streams begin anew, and waits for the papers under `suffix-closed`. |
| 42003964 at 3e9692a1 | **A loss.** [A wrong file was taken where no papers named the version](bugs/any-file-taken-without-papers.md). |

The first change to that operator drew a random gateway, and the seed then passed with another story. A pass counts only if the trace still reaches the state that failed.
Each skip showed in one seed of thousands, so a clean campaign does not show that none is left.
