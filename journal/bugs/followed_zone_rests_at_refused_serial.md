# A followed zone stayed at a serial that it had refused

Script: `followed_zone_rests_at_refused_serial`. Also the rest of KW29. Found by the independent check of the fixes for primaries and loads.

**How it showed.** A primary put a DNAME above a name, and mended that in a serial too large for the heap. The gateway applied the first, and stayed there.

**Cause.** Steps towards a copy had no admission, since the copy had had it. Nothing ensured that they reached the copy.

**Fix.** `Route` judges the zone after each delta. Steps that stop short of the copy end at the last admissible serial. If there is none, the copy is taken when it is the very next serial, and otherwise the transfer is stuck.
A serial that no zone may hold, such as one with a CNAME beside other data, is merged into the next, so the sound serials around it are kept.

`IxfrAdmission` could not find the place to stop: it refuses when in doubt, and a later mending does not change its verdict.

**Tests.** `EverySerialTest`: `aZoneDoesNotRestAtARefusedSerial`, `aRefusedSerialIsPassedOverIfALargeOneMendsIt` and `theSerialsAroundOneThatNoZoneMayHoldAreTaken`.

**Cost.** While steps towards a copy are judged, the changed names' records are indexed on the heap, outside its counted share.

**What is left.** If a refused serial and its mending do not fit the heap together, and more serials follow, the zone waits for more heap or `rewind`. `soItIsIfMoreSerialsFollow` is expected to fail.
Steps that do reach the copy may take several commands. A gateway that dies between them can show a refused serial until the next check succeeds.

## What an independent check then tried

An independent check ran the script, which passed. It also had a refused serial and its mending followed by one of 100,000 to 250,000 hosts, in six sizes around the heap's share. A gateway of 256 MiB reached the last serial each time, and never ran out of memory.
