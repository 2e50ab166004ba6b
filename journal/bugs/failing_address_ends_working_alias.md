# A failing query for A ended a working alias

Script: `failing_address_ends_working_alias`. Found by the independent check of the mends for outside names. Version 0.5.0 does not have it.

**How it showed.** An alias moved to a name whose A failed, or became such a name itself. Hosts that had an address got SERVFAIL.

**Cause.** Since [an earlier mend](failing_address_query_blocks_whole_name.md), a name could be taken without A, and then counted as sound and confirmed.

**Fix.** A look that leaves a held name without A counts as failing, so an alias waits for that target until it is given up. A target that has just come without A is looked at like a held one. An alias that becomes a plain name is kept likewise.

**Test.** `OutsideTest.anAliasKeepsItsAddressUntilItsFailingSuccessorIsGivenUp`. Its three cases were seen to fail without the fix.

**Cost.** Such a move waits for up to an hour, for the other types too.

**A wrong guess.** We first ended the wait by `failingSince` alone. That starts over when a name gets an age of its own, which doubled the wait under a short bound. An age of its own now ends the wait of an alias that became a plain name.

## What an independent check then tried

An independent check moved aliases to targets whose A failed and that had AAAA, TXT or nothing else, and flattened or deleted others. Each kept its old address for at least half the bound. A target whose AAAA kept changing was not given up in three bounds, so IPv6 hosts kept the old address, marked stale.
