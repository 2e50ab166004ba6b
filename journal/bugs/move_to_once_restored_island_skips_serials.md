# Changes under a closed suffix were skipped (M6)

Found by the independent check of moves, with `move_to_once_restored_island_skips_serials.py`.

**How it showed.** A zone moved to an island that had once been restored, so its suffix arrived closed. That island acknowledged three updates, and its operator opened the suffix. The subscriber never got those serials. With `--followed` the same happened to a primary's.

**Cause.** A zone's first version was remembered only while papers were awaited, and was forgotten when an operator opened the suffix. The promise called that an order, but a suffix closes by itself.

**Fix.** The first change to a zone that has followers and is not listed notes the version before it. Listing starts the followers there. An island that passes the zone on unlisted keeps a tail, which it sends once a later holder has published the zone. Only `hide` forgets the changes. The rule also covers an update in the very log entry that adds the zone, which was skipped too.

| other option | why not |
|---|---|
| Refuse updates under a closed suffix. | Its zones are promised to work at home. |
| Note the version when the zone is added. | A zone whose move is called off is not added again. |

**Cost.** A record that is deleted under a closed suffix leaves in the history, unless the zone is hidden. The history grows while the suffix stays closed, and `history-held` counts it.

**Test.** `ClosedMoveTest`. `MovedSerials` no longer excuses a closed suffix or the holder, and an order excuses one skip, not the rest of the run.
