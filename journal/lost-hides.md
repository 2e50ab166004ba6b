# Neighbours report the zones that they saw hidden

## The problem

[A restored island takes its operator's word](resume.md), so a forgotten `hide` published the zone. That is unavoidable if the order reached nobody.
It [also happened](bugs/resume_publishes_zone_that_neighbour_saw_hidden.md) when a neighbour had seen the zone go, and was heard before `resume`.

## Options

Only the last was built. The others were ruled out by reading.

| option | why not |
|---|---|
| Sealed notes of all patterns at every neighbour, as in 0.4 | With its wait for witnesses, it bred six bugs. |
| A neighbour reports every zone that left the list | It cannot tell a hidden zone from one that was removed or moved. Those would be hidden after each restore, and other islands would deny their names. |
| The neighbour asks why a zone left | A round trip, in which the origin can be lost, and a question from every site for every removal. |
| The origin sends the hidden names | A subscriber may never have been sent the list that had them. |
| The restored origin asks | One more round trip, so after a `resume` in a blackout the list would leave first. |
| **The origin sends the hidden zones' numbers, and the neighbour reports unasked** | Chosen. |

## The rule

`LostHides` has it. A subscriber keeps the last number of each zone that leaves a list, and the numbers that the origin calls hidden. When the origin's streams restart, it reports the zones that have both and are not listed again.
That goes on the same channel as its next opening, so the origin acts on it before it lists anything to that island.

The origin ignores a zone that went no later than its backup's last heartbeat, or that it has published since the restore. It waits for nobody, and concludes nothing from silence.
An order [during a recovery](bugs/hide_before_resume_is_lost_at_next_restore.md) needs the numbers of the earlier epoch.

## What it costs

A report is not signed by the origin, so a dishonest island can have a restored island's zones hidden. It is believed only until it first opens a session, the gateway logs its name, and `publish` is final.
