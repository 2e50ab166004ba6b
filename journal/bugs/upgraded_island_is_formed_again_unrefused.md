# The guard against forming again covered no upgraded island

Script: `upgraded_island_is_formed_again_unrefused`. Found by the independent check of the serial fixes.

**How it showed.** An island formed by 0.3 was upgraded, and lost its data folder at serial 3. A plain `form` went ahead, and serial 1 was shown.

**Cause.** Only `form` and `restore` wrote `NODE.epoch`, and those of 0.3 did not.

**Fix.** A gateway notes its epoch once it has joined its island, if the note lacks it. That also covers a member that was added later.

**Test.** `OlderSerialIT.aRebuiltIslandLeapsAndIfItDoesNotItsReplicasRefuseItsSerials` runs a lab gateway, whose founding writes no note. It used to form that gateway again unrefused. It now expects the refusal, and then deletes the note to go on as before.

**Cost.** A gateway that cannot write beside its config logs a warning at each start, and stays unguarded.
