# Related names passed the limit of names

`related_names_pass_name_limit.py`. The independent check of limits found it.

**How it showed.** With `ticket-limit --names 1000`, 500 misses brought many times that, and another host was refused. `preload` passed the limit too.

**Cause.** Only a new ticket was checked.

**Fix.** Every request and every verdict that arrives is checked against [the room](../room-for-names.md). Related names stop at nine tenths.

**Cost.** Near the limit, a client that follows an MX record misses again.

**Test.** `RoomTest.relatedNamesKeepToTheLimitOfNames` and `soDoPreloads`.
