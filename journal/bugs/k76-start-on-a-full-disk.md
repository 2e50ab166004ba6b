# A gateway that started on a full disk answered nothing

K76. Found by reading the manual.

**How it showed.** A lone gateway restarted with 32 MiB free, and answered no lookup until there was more.

**Cause.** With under 64 MiB free, a start waited for room. That limit is meant to keep a node that has failed a write from going in and out of the log.

**Fix.** A node that has yet to join tries with any room. That is safe now that [a failed write is not taken for damage](full_disk_passes_for_damage.md).

**Test.** `DiskFaultTest.aNodeThatStartsWithLittleRoomJoins` timed out without the fix.

**Cost.** None.

## With under 30 MB

**Cause.** A start copies its native libraries, about 18 MB, into the data folder, and that was most of the room that it needed.

**Fix.** With under 64 MiB free, it loads them through the temporary folder or `/dev/shm`, and tries the data folder last. A lone gateway with a tiny zone on tmpfs then answered with 8, 4 and 1 MB free, and with none of those before.

**Test.** `FullDiskIT.aGatewayThatStartsWithFourMegabytesFreeAnswers`. Its first version passed without the fix: the gateway started with 21 MB, as room came free after the disk was filled. It now waits for that first.

**Cost.** Such a start writes those copies outside the data folder, in a private folder that it deletes at once. Where both places are `noexec` or full, it needs the room as before.

## With no room at all

**Cause.** A start copies its store's recent writes, and joins the fence only behind a new log entry. That entry is what shows that its view is no older than one it gave before, and a lone gateway cannot even elect itself without a write.

**Fix.** A running gateway holds that room in a file, and a start on a full disk deletes the file. The other way is a second kind of start, with stores that are only read and a log that is replayed without Raft.
That would serve only an island of one, and was not built.

**Test.** `FullDiskIT.gatewaysThatStartWithNothingFreeAnswer`, for one gateway and for three at once.

**Cost.** 3 MiB of disk, and twice the stores' write-ahead logs.

**Still open.** A gateway that has used its reserve, and starts again with nothing free, answers nothing. `simulation.KnownBugsTest.aGatewayThatStartsWithNoRoomAtAllAnswersLookups` shows it.

## What the independent checks tried

The independent check started a lone gateway on ext4 with 0 to 32 MB free. It answered with 32 MB, but not with 22 MB or less, and each time took updates within 3 s of there being room.

**An independent check of the fix reports:** "A lone gateway answered with 4 MB free when the temporary folder was usable, noexec, or of only 8 or 16 MB, and with 45 MB free when /dev/shm was noexec too. It left no files in either place."
