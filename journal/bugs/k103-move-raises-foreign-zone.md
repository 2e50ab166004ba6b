# A reply that crosses a move raises `foreign-zone`

**Open.** K103.

**How it shows.** A suffix moves away from an island that keeps a zone below it. A reply for that zone's apex is on its way, and the island that asked raises the alarm.

**Cause.** The reply speaks of both zones. The upper one is no longer the sender's while the name still is, which `ReplyReader` takes for a disagreement about suffixes.

**Test.** `simulation.KnownBugsTest.aReplyThatCrossesAMoveRaisesNoAlarm`.
