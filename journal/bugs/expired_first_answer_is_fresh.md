# A first answer that had expired counted as fresh

Script: `expired_first_answer_is_fresh`. Found by the independent check of the clients and connectors. Version 0.3.0 has it too.

**How it showed.** A name was first fetched while the resolver could only serve it expired, and said so. The gateway gave it as fresh, with no age, for a whole bound.

**Cause.** `Fetcher.Look.takeFirst` noted the name as confirmed, whether or not the finding was stale.

**Fix.** An expired answer to the first look counts as a failure, as the resolver may be refreshing. A later one is stored with a time of its own, twice the bound ago, so it is stale from the start and ages no other name. Where such times are not read, the name keeps failing and its tickets stay pending.

**Test.** `OutsideTest.aNameThatFirstComesExpiredIsStaleAloneUntilItIsConfirmed`.

**Cost.** Such a name comes a second later. Its stated age is made up, as the true one is not known, so raising the bound to over twice what it was makes it fresh for a time. Before format 4, or while an older island holds names, it does not come until the resolver confirms it.

**An independent check reports:** "I asked for expired names behind Unbound with Mars on the new build and on 0.3.0, with a restart, and they were stale or pending but never fresh, though a short TTL does not recover (short_ttl_stays_expired_after_outage)."
