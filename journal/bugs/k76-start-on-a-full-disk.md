# A gateway that started on a full disk answered nothing

K76. Found by reading the manual.

**How it showed.** A lone gateway restarted with 32 MiB free, and answered no lookup until there was more.

**Cause.** With under 64 MiB free, a start waited for room. That limit is meant to keep a node that has failed a write from going in and out of the log.

**Fix.** A node that has yet to join tries with any room. That is safe now that [a failed write is not taken for damage](full_disk_passes_for_damage.md).

**Test.** `DiskFaultTest.aNodeThatStartsWithLittleRoomJoins` timed out without the fix.

**Cost.** None.

**Still open.** With no room at all, or in an island that cannot write, it answers nothing. A start copies its native libraries and its store's recent writes, and joins the fence only behind a new log entry. `simulation.KnownBugsTest.aGatewayThatStartsWithNoRoomAtAllAnswersLookups` shows that.

## What the independent checks tried

The independent check started a lone gateway on ext4 with 0 to 32 MB free. It answered with 32 MB, but not with 22 MB or less, and each time took updates within 3 s of there being room.
