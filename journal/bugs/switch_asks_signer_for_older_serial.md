# The switch from 0.4 asked a signer for an older serial

Script: `switch_asks_signer_for_older_serial`. Found by the independent check of backup, restore and the switch.

**How it showed.** A zone that 0.4 had restored at serial 7 was to be signed with 8, after hosts had seen 12.

**Cause.** `SerialsStep` put the floor one above the backup's serial.

**Fix.** The floor is a rebuilding's leap above it.

**Test.** `SerialsStepTest.aZoneThatAwaitsItsSignerMustLeapAsAfterARebuilding`.

**Cost.** 1,000 million serials.

A wait that 0.5.0 converted keeps its floor.

## What an independent check then tried

An independent check ran the script. The alarm asked for 1000000007 after hosts had seen 12.
