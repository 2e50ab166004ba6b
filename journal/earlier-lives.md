# An island that ran before, and what adopting it loses

## Finding out

An origin that was formed again without `--rebuilt` served serial 1 after 278, and was healthy. Its neighbours raised `new-epoch`, so the evidence was there, but only at the wrong end.

Neighbours at 9793e0a will never send a new message, so we looked for what they send already. There are three signs, and any one is enough:

| sign | comes from |
|---|---|
| a stream frame addressed to an earlier epoch of ours | any island that writes to us before it has heard the new one |
| a fragment marked as renewed | any island that restarted its streams on meeting the new epoch, even one that holds nothing of ours |
| an opening that names an earlier epoch | an island that knew us only through a hub |

None says which zones existed, or their serials: an opening has only numbers that belong to the old epoch. So all the zones that the island numbers itself are held back.

| then | |
|---|---|
| leap the serials at once, and go on | Hides the mistake. The operator most likely wants the backup, and each update taken meanwhile would be lost by that restore. |
| hold back, and raise an alarm | Chosen. It reuses the flag that withholds a followed zone after a restore, so tickets wait and are answered later. |

Only an island that was formed in format 3 is armed, and only once. Otherwise a neighbour that had never adopted could stop an island months later, on the day of its upgrade.

We first meant to take the renewed bit of acknowledgements too. That bit says that *we* renewed, so a neighbour's restore would have held back a healthy island. The same reading showed that an island which has started its streams over after a rollback must ignore the signs.

### What a second check found

With real processes, an origin behind a hub served serial 1 for about 40 s at speed 10 after its link came back. It subscribed to nothing, so it had nothing to send, and the hub speaks only after ten minutes of silence.
Meanwhile a new island fetched its names. A formed island now tells its eight nearest subscribers-to-be that it does not know their session, a message that 9793e0a reads. Telling all would make 90,000 pairs of streams among 300 islands.

Three more holes came from reading. Requests by name were still answered; they now wait as they do for a resolver, since a refusal would end their tickets. A resolver's zone began again at serial 1, and its neighbours would have barred it after the adoption; it has
nothing to lose, so it leaps at once. And a frame for a *later* epoch was not taken as a sign, though it is what a machine with a reset clock gets.

## What `adopt` loses

| option | |
|---|---|
| list what is held | Says nothing of what is lost, and is as frightening for a harmless restore as for a bad one. |
| fetch the new copies first, and compare | Exact in every case, but costs a full transfer, and twice the memory, before the operator may decide. |
| the restored origin says how far its backup had got | Chosen: a few bytes a zone, and exact for whole zones. `history` then lists the lost transactions. |

The zones that would go are known from the signed list that offers the epoch. After a rebuilding or a fork the origin cannot say more, and the list says so.

`salvage` changes nothing without `--accept-loss`. The same rule for `adopt` would have broken every script that follows the released runbook, so it asks only at a terminal.

## An emptied catalog

A catalog with no members deleted every zone on every island within seconds. A threshold on one version alone is passed by a script that removes one member at a time, so removals are counted by the hour over a day.
A fixed window was simpler, but lets three quarters go across its edge. A confirmation covers only as many removals as the alarm counted, and needs the catalog's own name, because `rewind '*.'` is given for other reasons.
The day alone let a catalog be halved every day: with BIND as primary, 20 members became 10 and then 5 with no alarm. So the fall from its greatest size counts too. That alone would not do either, as a script that renames one member at a time keeps the size.
The first rule also held a catalog's only member when another took its place, which two existing tests do. That one case is exempt.
