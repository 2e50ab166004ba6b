# A restart forgot the day's uses of held names

Script: `restart_forgets_use_of_held_name`. Found by the check of links, feeds and misses.

**How it showed.** A name was used on day 42, and the gateway restarted. The name was dropped on day 46.

**Cause.** Uses were bits in memory until the daily review.

**Fix.** A new bit starts a pass over the held names, which reports the uses that are worth a write. Only the daily pass names idle ones.
We thought of dropping nothing for 38 days after any start. A gateway that restarts each month would then never drop a name.

**Test.** `PartialsTest.aUseIsSavedAtOnceSoThatARestartCannotForgetIt`. Without the fix the name misses on day 50.

**Cost.** While new names are being used, each gateway reads up to 5,000 rows a second on its state loop. This was not measured.
A lookup still writes nothing, so a kill loses the uses that the pass has not reached: 0.1 s of them for every 500 held names.

## What the independent checks tried

The independent check only read this change, and found no fault.
