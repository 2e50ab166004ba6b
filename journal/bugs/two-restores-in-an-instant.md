# Two restores within 100 ms gave one serial

KW3. Found by [the simulation](../twenty-thousand-seeds.md), in four of 20,000 seeds.

**Cause.** A restore gives the serial above the ceiling, and a ceiling rises once in 100 ms. Nothing made a restore take that long, and a simulated one took 1 ms.

**Fix.** `Restoration.awaitTime` waits for one step before it reads the clock. `restore`, `salvage` and the simulation all take their time from it. Reading the folder that is set aside was not taken, since the second restore may be on an empty disk.

**Test.** `CeilingsTest.twoRestoresOfOneBackupGiveDifferentSerialsHoweverCloseTheyAre`, which was an expected failure in `KnownBugsTest`.

**Cost.** A restore takes 0.1 s longer. Two that run side by side on separate machines can still choose one serial, since neither can know of the other.

## What an independent check then tried

An independent check read the change, and saw some twenty restores work with it. It did not try two real restores within 100 ms, since starting the program takes longer.
