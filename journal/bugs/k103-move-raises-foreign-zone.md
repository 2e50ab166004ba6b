# A reply that crosses a move raises `foreign-zone`

K103.

**How it shows.** A suffix moves away from an island that keeps a zone below it. A reply for that zone's apex is on its way, and the island that asked raises the alarm.

**Cause.** The reply speaks of both zones. The upper one is no longer the sender's while the name still is, which `ReplyReader` takes for a disagreement about suffixes.

**Fix.** A section about a name that is still the sender's is no disagreement. Islands of 0.2 raise the alarm as before.

**Test.** `AlarmsTest.aReplyThatCrossesAMoveRaisesNoAlarm`. Without the fix the alarm is raised.

**A failed attempt.** Excusing only the name that was asked for was not enough, since the alarm is also raised for an island that has answered nothing yet.

**Cost.** None was seen.

## What the independent checks tried

The independent check read the change and saw no defect. It ran nothing for it.
