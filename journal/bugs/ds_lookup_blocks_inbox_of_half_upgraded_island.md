# A DS lookup holds up an inbox in a half-upgraded island

Script: `ds_lookup_blocks_inbox_of_half_upgraded_island`. Found by the independent check of the fixes to denials, which caused it.

**Open.** No fix has been tried yet.

**How it shows.** The ticket is answered by format 3's rule and read by the new one, so it gives 503, and so does its inbox for up to five minutes.

**Cause.** Clients' lookups take the newest rules whatever the island's format. They should take the new DS miss only from format 4.
