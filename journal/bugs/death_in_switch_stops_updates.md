# A death at the switch stopped updates for 37 s

Found by the independent check of the hand-over, which caused it. Script: `death_in_switch_stops_updates`. It has no id in `KNOWN-BUGS.md`.

**How it showed.** The first voter died as its island switched. The other two were a majority, and saved nothing for over 30 s.

**Cause.** Each waited 30 s for an earlier voter to join, even for one that was not heard at all.

**Fix.** A silent voter is given 8 s, in which a new program has greeted its peers.

**Test.** `FormatSwitchTest.aMemberThatDiesInItsTurnHoldsTheOthersUpOnlyForAWhile`, whose limit went from 70 s to 15 s.

**Cost.** If a gateway needs over 8 s to start, the next restarts beside it, and lookups pause.

## What an independent check then tried

An independent check ran the script on a busy machine. Updates paused for 14 s and lookups for 1.7 s, and nothing was lost.
