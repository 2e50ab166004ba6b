# Private names cross the link after a wildcard is deleted

**Open.** Script: `checks/known/private_names_cross_link_after_wildcard_is_deleted.py`. It has no id. Found by the independent check of the mends for moves.

**How it shows.** Absent private names below its parent still get tickets. [A mend](arpa_zones_private_names_are_denied.md) caused it.

**Cause.** `Publisher.deeds` keeps a listed name for as long as any name lies below it.

**A mend that was undone.** In 9483a4f0, such a deletion had the whole zone searched again, and the script passed. The independent check then deleted one private wildcard from a large `in-addr.arpa.` (`deleted_private_wildcard_kills_gateway`).
With 800,000 private names a gateway of 256 MiB ran out of heap, and with 500,000 all updates waited 12 s, against 9 ms. That is worse than a needless ticket. A fix must search outside the log's entry, in bounded steps.

## What an independent check tried

An independent check made 40 random changes of private names and wildcards, and found no wrong answer and no needless ticket at a partial replica. But the new search runs inside the log entry. At 256 MiB one deletion held up another zone's update for 12 s with 500,000 private names, and with 800,000 it ended the gateway, and its next starts too (`deleted_private_wildcard_kills_gateway`). Before the fix it took under 10 ms.
