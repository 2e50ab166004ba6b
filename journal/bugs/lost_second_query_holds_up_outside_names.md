# A lost query for signatures holds up outside names

Script: `lost_second_query_holds_up_outside_names`. Found by the independent check of the small mends. The mend that ends AD with its signatures brought it. **Open.**

**How it shows.** Under `--trust-ad`, a firewall drops queries with the DO bit. A signed name then takes 14 s, and an alias 28 s, with no alarm.

**Cause.** `Inquiry.askForSignatures` lies on the answer's path, with the whole timeout and its retries, and its failure is ignored.

**Plan.** Give it one short try, and leave it out for a while at a server that has lost several. Nothing was tried.
