# A second start on a full disk answered nothing (H11)

Script: `second_start_on_full_disk_answers_nothing`. Found by reading, as the rest of [K76](k76-start-on-a-full-disk.md). **Partly open.**

**How it showed.** A gateway started on its reserve, and whatever had filled the disk took what was left over. The next start had no room.

**Cause.** The reserve was made again only with 64 MiB to spare.

**Fix.** Once it has joined, a gateway takes back up to 3 MiB, and leaves itself 1 MiB to run on. Of four such starts one answered before, and now all do.

**What is left.** Each round loses that 1 MiB to the filler, so the fifth or sixth start has none. A gateway that has never run has no reserve either. It cannot answer then, since only a new log entry shows that its view is no older than one that it gave. `simulation.KnownBugsTest.aGatewayThatStartsWithNoRoomAtAllAnswersLookups` is still expected to fail.

**Test.** `StartReserveTest.aStartOnAFullDiskKeepsWhatItLeftOverForTheNext`.
