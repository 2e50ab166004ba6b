# A restore or rebuilding published a zone that had never left

It has no script. Found while mending [the hides that a neighbour saw](../lost-hides.md).

**How it showed.** A zone was hidden before it was added. The rebuilt island published it. A restore lost a pattern with `*` likewise.

**Cause.** Neighbours could report only zones that they had once been listed.

**Fix.** Subscribers keep the origin's patterns, padded and sealed with its own key, and give them back ahead of their next session (`SealedHides`). Version 0.4 had such notes, and its bugs came from waiting for them. These can only hide, and nothing waits.
Publishing only the zones that the operator names was weighed too. It would add a step to every rebuilding, and not help a restore.

**Tests.** `LostHidesTest.soItDoesAZoneThatWasNeverPublished` and `aWildcardOutlastsARestoreThoughAnotherOrderComesFirst`.

**Cost.** About 300 bytes for each subscriber at each order, key change and session, for an island that has hidden anything. Subscribers can tell that it has.

**What is left.** An order that never got out, if the folders are lost too (`@KnownBug` "hide-that-never-left"). Neighbours at 0.5 keep nothing, and a backup from before a key rotation cannot open later notes.

## What an independent check then tried

An independent check hid a pattern with `*` that matched no zone, and restored the island without its folder. The pattern came back from a neighbour, and a zone that was then added under it was hidden. Another neighbour, at 0.5.0, went on taking updates after the order, with no alarm. A rebuilding and a key rotation were not tried.

## Why the rest has no fix

Take two histories from one backup. In one, a zone is hidden in a blackout. In the other, it is not. The folders are then lost, and the island is restored and resumed with the same orders.
It has the same bytes and gets the same messages in both, so it hides the zone in both or in neither. Hiding it in both would deny every published zone after every restore. So `resume` lists what will leave, and nothing leaves before it.
