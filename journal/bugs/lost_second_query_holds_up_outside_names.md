# A lost query for signatures holds up outside names

Script: `lost_second_query_holds_up_outside_names`. Found by the independent check of the small mends. The mend that ends AD with its signatures brought it.

**How it shows.** Under `--trust-ad`, a firewall drops queries with the DO bit. A signed name then takes 14 s, and an alias 28 s, with no alarm.

**Cause.** `Inquiry.askForSignatures` lies on the answer's path, with the whole timeout and its retries, and its failure is ignored.

**Fix.** Once a server has lost such a query through all its tries, names wait only 0.25 s for the next (`SignatureQueries`), and the log says so. Any reply ends that. The script's 40 names come in 9 s.

One short try for every query was weighed. A single lost datagram would then have left AD with no end. Leaving the query out for a minute would have done that to every name after one large reply was dropped.

**Cost.** The first names still wait 7 s. Without a signature, AD lasts until the answer is stale, as in 0.7.

**Test.** `ValidationTest.onceAQueryForSignaturesIsLostNamesWaitForNoneUntilOneIsAnswered`.
