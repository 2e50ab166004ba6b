# An island behind a hub refused delegated names

Script: `island_behind_hub_refuses_delegated_names`. Found by the check of links, feeds and misses.

**How it showed.** Phobos had Earth's zone through a hub. Each ticket for a name below a delegation was answered `refused`, and no request was sent.

**Cause.** An origin of version 0.1 only repeats the delegation, so it was not asked. An island that has never been heard from counts as having that format too.

**Fix.** From format 4 the origin is always asked. The ticket is refused only if it still has format 1 once its reply has come.

**Way not taken.** Asking the streams whether the island had ever been heard from would still refuse for an origin that has been upgraded since.

**Test.** `WaitingNamesTest.anOriginThatHasNotBeenHeardFromIsAskedForADelegatedName`, with an origin of each format. Without the fix no request is sent.

**Cost.** Such a miss takes a round trip to an origin of version 0.1 before it is refused.

## What the independent checks tried

The independent check ran the script again, and the name came with one request. It did not try an origin of 0.1.
