# A zone that is added ahead of its papers can use a serial again (D4)

Found by reading. **Open.**

**What it takes.** The new island has the deed, and has not heard the old island. If it knew that island as the holder, `zone add` refuses the file until the operator gives `--force`. A new site that has never known another holder is not asked.

**Why no serial is safe.** Until the papers come, an old island that stopped at serial 3 looks the same as one that went on to any other. A leap is only a guess, and would make the usual forced file, the newest export, jump for no reason.
The one safe act is to withhold the zone. `--force` asks for the opposite, and is the only way on if the old island is gone. A new site would have no names of its own until its first contact.

When the papers come, the zone moves past the old island's ceiling, or is withheld until the right export is added.

**Test.** `KnownMoveBugsTest.aFileThatIsAddedAheadOfItsPapersReusesNoSerial` is expected to fail.
