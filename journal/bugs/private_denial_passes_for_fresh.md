# A private name was denied as fresh through an outage

Script: `private_denial_passes_for_fresh`.

**How it showed.** Earth keeps PTR records in `in-addr.arpa.`. Mars denies private names there by itself, unless Earth's zone list names them. With Earth silent for any time, the denial had the age 0 and no stale mark.

**Fix.** Such a denial is as old as the origin's last heartbeat, which vouches for the list. It is stale past the bound of the zone that it stands in for. If that replica holds names, and is older, its age counts.

| other ways | why not |
|---|---|
| Take the replica's own age. | This was the plan. A replica from which nothing was fetched has never been confirmed, so every denial would be stale on a sound link. |
| Ask the origin. | Private names must not cross the link. |

**Cost.** A resolver's zone never gains a private name, so its denials have no age. But an island learns that a root is a resolver's only from its first reply. Until then it marks these denials too, once the bound has passed.

An independent check found that the first version left out an outage which a reset clock had hidden. It now counts that as zones do.

**Tests.** `LocalZonesTest`. The script fails on 0.6.
