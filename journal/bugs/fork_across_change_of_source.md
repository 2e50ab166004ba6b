# A fork went unseen across a change of source (J1)

A reading of the journal found it. It has no script. An origin resumed from a snapshot of its memory, and an outpost then joined a hub. The hub's first seal replaced the names of the lost branch, with no alarm.

**Cause.** Only the hash chain shows such a fork, and a hub that holds the zone name by name has no history to compare.

**Fix.** When a hub's first seal moves a replica on, its names go among the discards and the origin is asked to compare their head, as for [a hub's copy](hubs_copy_replaces_lost_names.md). A fork raises `forked-history`, and otherwise they are dropped again. Waiting for the origin's word was rejected, since a hub must answer while the origin is cut off.

**Cost.** One write of the zone's fetched names, and two short messages, when an outpost joins a hub that is ahead of it. A replica of over 50,000 names gets the alarm, but its names are not kept.

**Test.** `ForkAcrossSourcesTest`.
