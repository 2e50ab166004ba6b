# A zone was refused after its reply had overtaken two lists

Found by seed 20101443, at 025ccebb.

**Cause.** An island knew a moved suffix's new zone only from a reply. A list from before the deed then ended the replica, and its remnant went with it. The next list had the deed but not yet the zone, so the names were refused.

**Fix.** The remnant stays without a replica while its origin holds the suffix and the list is older than the reply. It gets an empty replica once a list has the deed, so the names miss.

**Test.** `LateListsTest`.
