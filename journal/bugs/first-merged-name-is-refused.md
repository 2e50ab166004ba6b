# The first name merged into a root zone was refused

Found by the work on [deeds](../deeds.md). It is KW28.

**Cause.** The list's bit for its suffix waited for the next heartbeat.

**Fix.** The bit is set for every suffix below a whole root or `arpa` zone, so a partial replica always asks. A first fix made a heartbeat at the change, and the name was still refused while that list was on its way.

**Test.** `CutsTest.theFirstNameThatIsMergedIntoTheRootIsListedAtOnce` and `norIsItRefusedWhileThatListIsOnItsWay`.

**Cost.** A name that is in no zone under such a suffix misses once before it is refused.

## What an independent check then tried

An independent check read the first fix and saw no fault in it. It ran no case of its own for it.

## What an independent check then tried

An independent check merged the first names into a root zone with a wildcard while the link was cut. The name missed and its ticket was answered, and a name that had been refused began to resolve, also at a subscriber at 0.5.0. A resolver's root zone was asked for no name under the suffix.
