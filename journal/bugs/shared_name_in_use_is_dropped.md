# A shared name was dropped while in use

Script: `shared_name_in_use_is_dropped`. Found by the independent check of 4e555b16f.

**How it showed.** An island was sent an outside name by `--share`, and used it every few days. After 45 days the resolver's island dropped it, and so did the subscriber.

**Cause.** A pushed subscription keeps no name at its origin until a request follows it. Uses crossed as tags, which only had the name refreshed.

**Fix.** Every use now reaches `OutsideZone.used`, which counts it for the name's keeping time. But tags are not sent while the link is down. So `Expiry.read` also follows a name of a shared zone when it is first read, and once a week after that. That request waits for the link.

**Cost.** One request a week for each shared name in use.

**Test.** `SharedNamesTest.aPushedNameStaysThoughOnlyASubscriberUsesIt`, at a hub and behind it, also with uses only in outages. It failed in week 6.
