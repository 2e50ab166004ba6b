# Neighbours at 0.5 become a blackout

## The problem

[A message's check](bugs/joined-message-is-read.md) is what shows that a sender has gone back in time. Version 0.5 cannot read it, so 0.6 left its messages unchecked until an acknowledgement had shown the neighbour's version.
So every first contact was unchecked, and `TallyTest` showed a message that was joined from two branches. Several other known bugs, of moves and of stalls, needed nothing but a neighbour at 0.5.

## Options

| option | result |
|---|---|
| Go on talking with 0.5 | Those bugs stay for as long as the program supports it. |
| Raise the links' version, as was done for 0.4 | Every island of 0.6 would be cut off too, though nothing is wrong with it. |
| Demand the check of every message | 0.6 sends none at first contact, or after a neighbour's restore. |
| Drop an unchecked first message of several fragments, and start over | A sound island of 0.6 would raise `rolled-back`, and send its inboxes' readers to the start. |
| Take "has sent no tallies" for 0.5 | A neighbour's restore clears that flag too. |
| **Check from the first message, read 0.6's unchecked ones, and mark an island by its acknowledgements** | Chosen. |

## How it works

An acknowledgement without tallies marks its island, in the replicated state. Nothing of a marked island's is read, nothing is discharged, and the link has no room for it. The mark ends with a sign of a later version, and the streams then start again, since 0.5 has discarded checked messages.

## What the first design missed

- **Repeating one fragment does not always draw an acknowledgement,** since there may be none to repeat. A pulse with the number 0 does: 0.5 and 0.6 both take it for one that is out of place. So that probe goes instead. It costs one packet, where acknowledging would have had 0.5 send its whole backlog again and again.
- **Two islands can mark each other.** Both go from 0.5 to this version while their last acknowledgements are on a long link. Each would then send only probes. So a probe also ends the mark, as only this version sends one.
- **A neighbour can be upgraded before it has acknowledged anything.** It has then discarded the stream's first check, and takes all later messages for unchecked ones, for good. Its tally shows that, since it began past that check. The streams start again.
- **A recorded acknowledgement of 0.5** would cut off a sound neighbour. One that is older than the neighbour's last packet is ignored.
- **A renewed stream began with a check that its reader did not expect,** if the stream that it replaced had had one. The reader now forgets that with the stream. A reader at 0.6 does not, and the sender would raise a false `rolled-back`. That takes a first contact with an island that was wrongly formed again, and a late packet of its earlier life.

## A wrong guess

Thirteen more bytes in a first message made `CutTest` send one datagram past a contact's end. That looked like chance, but 2 seeds of 8 did so without the change. The pacer lets a late tick make up for 10 ms, which then stay queued, and it kept only 5 ms clear at the end. It now counts that queue: 0 seeds of 8.

## Cost, and what is left

A site that stays at 0.5 is cut off, so every island must go to 0.6 first. On a one-way link no acknowledgement comes, so only the receiver at 0.5 raises an alarm, `bad-letter`.
A sender at 0.6 still leaves its first messages unchecked.

Tests: `OutdatedIslandTest`, `TallyTest`, and the script `neighbours_of_earlier_versions`, which runs the real 0.5.0 and 0.6.0.

An independent check ran a neighbour at 0.6.0 through first contact with large copies both ways, a kill and a restore of each end, and its upgrade. No false alarm was raised.
