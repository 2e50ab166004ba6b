# The guard against forming again covered no upgraded island

Script: `upgraded_island_is_formed_again_unrefused`. Found by the independent check of the serial fixes.

**How it showed.** An island formed by 0.3 was upgraded, and lost its data folder at serial 3. A plain `form` went ahead, and serial 1 was shown.

**Cause.** Only `form` and `restore` wrote `NODE.epoch`, and those of 0.3 did not.

**Fix.** A gateway notes its epoch once it has joined its island, if the note lacks it. That also covers a member that was added later.

**Test.** `SiteIT.aChangeAtOneSiteReachesTheOther` deletes the note after `form`, and expects the start to write it again.

**Cost.** A gateway that cannot write beside its config logs a warning at each start, and stays unguarded.

**First attempt.** Lab gateways took the note too. But `OlderSerialIT` and `one_fast_clock_sets_new_island` wipe a lab's island and give it a plain `form`, which would then be refused. A lab is founded without notes, and now stays so.
