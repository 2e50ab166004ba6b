# A name that is used while its drop waits for the link is dropped all the same

Script: `name_used_in_blackout_is_dropped`. Found by the independent check of the core.

**How it shows.** A name passes its 45 idle days in a blackout. Hosts then use it daily, and it is dropped when the link returns. Version 0.3.0 has it too.

**Cause.** The review queued a request to forget the name, and nothing took that back.

**Fix.** From format 4, the name's row says whether that request is queued or has left (`Expiry`). A use, a preload or an answer cancels a queued one. If it has left, a request to subscribe follows it in the same queue. An operator's `names drop` is not taken back.

**Test.** `NamesInUseTest`, with a restart, a request that has left, and an order.

**Cost.** One byte in the row of such a name, and one more read for each answer and each request to forget.

**Limit.** A request that has left cannot be stopped. A name that is first used after that misses from the reply that drops it until the next, at most a round trip of open link. It had then been idle for over 38 days when it was given up, as T6 allows.

**An independent check of the fix reports:** "The script passes, and 304 names used around their drop stayed held and current against a 0.3.0 origin (dead link, 600 s link) and with three gateways and a restart. The fix lets a use take back an operator's drop (use_takes_back_names_drop)."
