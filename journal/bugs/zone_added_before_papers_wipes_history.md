# A zone that is added before its papers loses its history

**Mended.** Script: `zone_added_before_papers_wipes_history`. It has no id. Found by the independent check of the mends for moves.

**How it shows.** A subscriber gets every new serial, but `history` no longer shows those from before the move.

**Cause.** By reading, the zone begins at sequence 0, and `StoredLedger.goOn` needs equal sequences.

**Fix.** The zone is [renumbered when its papers come](../late-and-long-papers.md).
