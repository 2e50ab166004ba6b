# A refused addition hid its zone

Found by the independent check of zones and names, on real processes, with the script `refused_zone_add_hides_zone.py`.

**Cause.** The hiding was a command of its own, ahead of the refusal.

**Fix.** The command that adds the zone hides it, after its last check.

**Test.** `LatePapersTest.aZoneIsHiddenOnlyIfItsAdditionSucceeds`, which uses the new command and so cannot run on the old code.

**Cost.** None.

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
