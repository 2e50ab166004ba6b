# Private names cross the link after a wildcard is deleted

**Open.** Script: `checks/known/private_names_cross_link_after_wildcard_is_deleted.py`. It has no id. Found by the independent check of the mends for moves.

**How it shows.** Absent private names below its parent still get tickets. [A mend](arpa_zones_private_names_are_denied.md) caused it.

**Cause.** `Publisher.deeds` keeps a listed name for as long as any name lies below it.

No fix has been tried.
