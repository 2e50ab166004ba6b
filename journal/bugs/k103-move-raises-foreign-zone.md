# A reply that crosses a move raises `foreign-zone`

K103.

**How it shows.** A suffix moves away from an island that keeps a zone below it. A reply for that zone's apex is on its way, and the island that asked raises the alarm.

**Cause.** The reply speaks of both zones. The upper one is no longer the sender's while the name still is, which `ReplyReader` takes for a disagreement about suffixes.

**Fix.** A section about a name that is still the sender's is no disagreement. Islands of 0.2 raise the alarm as before.

**Test.** `AlarmsTest.aReplyThatCrossesAMoveRaisesNoAlarm`. Without the fix the alarm is raised.

**A failed attempt.** Excusing only the name that was asked for was not enough, since the alarm is also raised for an island that has answered nothing yet.

**Cost.** None was seen.

## A second cause

Seeds 180 and 277 of the simulation showed the alarm once K125's excuse was gone, and so did 5 of the first 300 seeds from 600000.
An island that had answered nothing yet was taken to have no reason to speak of the zone. But an old origin also sends a bare seal, or a list of names to drop, to an island that held the zone whole or that it has yet to answer.
Such a section, with no records, now raises nothing. `PartialsTest.aSectionWithNoRecordsOfAZoneThatHasMovedRaisesNoAlarm` fails without that, and both seeds pass with it. It costs nothing.
The wrong guess was that it takes several moves; one is enough.

## What the independent checks tried

The independent check read the change and saw no defect. It ran nothing for it.

**An independent check of the fix reports:** "Seeds 180 and 277 pass, and one real move with a whole replica left no alarm on three islands. I did not run either without the fix, nor try a real disagreement about suffixes."
