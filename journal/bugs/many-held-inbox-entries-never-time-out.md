# Over 16,384 waiting entries stopped every inbox for a whole outage

Found by the independent check of tickets (`many_held_inbox_entries_never_time_out`), on 4e555b16f. Twenty hosts had 1,000 unread answers each, whose names had been dropped. With the link down, every call got 503 for good.

**Cause.** Each such entry had a timer of five minutes, in a table that pushed out the one read longest ago. Readers who took turns pushed out each other's, so each timer began again at every call.

**Fix.** An inbox has one timer, for the entries that were missing when it began. No running timer is pushed out. Past 65,536 waiting inboxes, a further one is not held at all, and gets its entries as `incomplete`.

| other option | why not |
|---|---|
| Keep a timer for each entry, and hold no further entry once the table is full. | Twenty hosts would fill it, and some would get `incomplete` at once over a working link. |
| Let one timer cover every later entry too. | A reader who works through many pages of dropped names would reach the limit while answers keep coming. |

**Cost.** Up to about 7 MB of heap, in place of 2. An entry that joins a waiting page can wait twice.

**Tests.** `InboxHoldsTest`.
