# Losses that lie in the programs of 0.5 and 0.6 (L3 to L6)

Found by reading, for 0.7. **Open,** with no test. Upgrading those islands ends each.

| id | what happens | why this version cannot end it |
|---|---|---|
| L3 | A subscriber skips serials in a move while it, or an island that the zone passes through, runs 0.6. | That program drops the last serials, or takes the new copy without them. No other island then has them to send, or can make it wait. A subscriber at this version raises `serials-skipped`. |
| L4, L5 | An island at 0.5 takes part in a move through islands at 0.6. Hidden updates are sent on, and subscribers skip serials. | Every island that sends, keeps or skips those updates runs 0.5 or 0.6. This version [passes no message](../neighbours-at-0.5.md) to or from 0.5. |
| L6 | On an island at 0.5, `salvage` cannot pass two entries that each hang or end it. | Only the last 0.5 has the rules of that log, and it [keeps one order](second_skip_on_05_cancels_first.md). |

For L6 one way remains, and was not built. This version could overwrite the first such entry in the log with an empty one. `skip --cancel` could not take that back, so a mistyped position would destroy a saved update.
