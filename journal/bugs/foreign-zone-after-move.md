# Changes that cross a move raise a false `foreign-zone`

Found by the simulation, seed 601353 at commit 00babdba. It is open, and has no test of its own yet.

**How it shows.** A zone moves away and back, and its first island has preloaded 1,200 names under its wildcard. That island raises `foreign-zone` against the last origin, though both agree on the suffixes. The alarm fades after ten minutes, and no answer is wrong.

**Cause.** `ReplyReader.disown` excuses records from an island that has lost the zone only if that island has answered a name before. A trace shows changes arriving after the move while that count was still zero. Why it was zero is not known. The first answers may have been on their way in late replies.

**Attempts that did not show it.** One preloaded name that changes each second while the zone moves, and the same across a second move.

**To try.** Excuse an island from which this one knows that the suffix has gone.
