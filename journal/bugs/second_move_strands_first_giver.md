# A second move left the first giver waiting

Found by the independent check of moves, with the script `second_move_strands_first_giver`.

**How it showed.** The first giver kept its copy under `zone-moved` for good.

**Cause.** It took a receipt only from the present holder, and the second deed had overtaken that receipt.

**Fix.** It keeps the deed that it signed, and also takes a receipt from that deed's taker, or from the present deed's giver for a later generation.

**Test.** `StandingTest.aReceiptCountsThoughTheNextDeedOvertakesIt`. `butNotOnceTheZoneHasComeBackAndLeftAgain` guards against a late receipt.

**Cost.** One stored deed for each zone that is kept.

Taking any island's receipt was rejected: every subscriber knows the digest, and could delete the only copy.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. Moves there, back and there again each ended with the giver dropping its copy.
