# Private names cross the link after a wildcard is deleted

Mended by [an outline](#the-mend-that-stayed). Script: `checks/mended/private_names_cross_link_after_wildcard_is_deleted.py`. It has no id. Found by the independent check of the mends for moves.

**How it shows.** Absent private names below its parent still get tickets. [A mend](arpa_zones_private_names_are_denied.md) caused it.

**Cause.** `Publisher.deeds` keeps a listed name for as long as any name lies below it.

**A mend that was undone.** In 9483a4f0, such a deletion had the whole zone searched again, and the script passed. The independent check then deleted one private wildcard from a large `in-addr.arpa.` (`deleted_private_wildcard_kills_gateway`).
With 800,000 private names a gateway of 256 MiB ran out of heap, and with 500,000 all updates waited 12 s, against 9 ms. That is worse than a needless ticket. A fix must search outside the log's entry, in bounded steps.

## What an independent check tried

An independent check made 40 random changes of private names and wildcards, and found no wrong answer and no needless ticket at a partial replica. But the new search runs inside the log entry. At 256 MiB one deletion held up another zone's update for 12 s with 500,000 private names, and with 800,000 it ended the gateway, and its next starts too (`deleted_private_wildcard_kills_gateway`). Before the fix it took under 10 ms.

## The mend that stayed

The list was the origin's only memory, and it drops every name below a listed one. So a deletion could not tell what was left. That is so for any record above other names: a delegation or a TXT record showed it as well as a wildcard, and so did a parent that stood for over 64 names of which most had gone.

| option | verdict |
|---|---|
| Search in the leader's background, and commit the result | It needs a command, and a way to merge the changes that came meanwhile. |
| An index of all private names in the store | A load of 800,000 names would write as many rows in one log entry. |
| List a wildcard as itself, beside the names below it | It mends wildcards alone. Islands of 0.6 need the parent too, and all islands share one signed list. |
| Keep a finer *outline* at the origin, and derive the list from it | Chosen. Nothing changes on the link. |

The outline has up to 256 names in each built-in zone, the covered ones included. Past that its deepest names fold into their parents, which stay until no name is left below them. A search now folds as it goes, so it no longer holds every name on the heap. Data of 0.6 has no outline, and its listed names count as folded until the zone is replaced.

**Tests.** `CutsTest.noAbsentPrivateNameIsAskedForOnceTheRecordAboveItIsDeleted` and `everyPrivateNameStaysListedWhileTheyComeAndGo`. All six of their cases failed before.
