# A local zone's wildcard answered for another island's zone

Found by the independent check of cuts.

**How it showed.** A name of a zone below a local one got the local wildcard's address, before the holder's first list and during a move.

**Cause.** `UnknownCuts` held back only denials.

**Fix.** Until the cuts below it are first heard, a local zone answers only names that exist in it. Afterwards each cut stays awaited while its suffix moves or is closed, and the wildcard answers the rest. The claim `MOVED` tells a new holder from one that was never heard.

**Test.** `CutsTest.aLocalWildcardDoesNotAnswerForAnUnheardZoneBelow`, `itsTicketsAreAnsweredOnceTheListHasCome` and `aLocalWildcardDoesNotAnswerForAZoneThatMovesOrIsClosed`.

**Cost.** A local zone's wildcards, DNAMEs and delegations miss until that first list. That includes an island which is upgraded in an outage and had never followed the holder.

Missing in every state was rejected: one restore of headquarters would stop every site's wildcards. A local zone that is added, or first hears a list, in the middle of a move or closure was [mended later](new-local-wildcard-answers-in-a-move.md).

## What an independent check then tried

An independent check moved a zone below a local wildcard, with a cut and a restart. Its names missed meanwhile, and the wildcard answered the rest. A new party with a suffix above a local zone stopped its working wildcard and DNAME, which 0.5.0 goes on answering: see `new_party_stops_local_wildcard`.
