# Requests starved the changes on a thin link

Known bug KC10, with no script. Found by the benchmark of a fleet.

**How it showed.** A site at 2.4 kbit/s got no change while four others each asked for one of its names a second.

**Cause.** Only replies left turns to lower priorities.

**Fix.** Requests do too (`PriorityTurns`). Turns are now counted in bytes. By packets, one full packet of changes would follow each small request, and take nine tenths of the link.

**Tests.** `ThinSiteTest.itGetsAChangeWhileOtherSitesFillItsLinkWithRequests`, which fails without the fix. The benchmark was not run again.

**Cost.** A flood of requests gets half of a link on which others wait.

## What an independent check then tried

An independent check made ten misses a second, for long random names, over 2.4 kbit/s to an island at 0.5.0. A first change had not arrived after 45 s, and it and a second had 42 s later. So changes do pass the requests, but slowly.
