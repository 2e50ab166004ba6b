# Each zone of a move cost work for all the others

`move_of_many_zones_costs_their_square`, found by the independent check of sizes.

**How it showed.** In a move of 4,000 zones, each `zone add` made three gateways write 4.4 MB.

**Cause.** For each zone that was added:

- All three wrote rows that listed every moving zone.
- The new island worked out, and saved, the claims of all awaited zones.
- The old island looked at every tail, and at every zone of its list.
- A subscriber looked at every parked replica, in every log entry.
- The new island's list told all first copies again.
- An old island that subscribed, or was a hub, opened a new session, which names every zone that it holds.

**Fix.** See [the decision](../moves-of-many-zones.md). The script's zone now writes 36 kB, and its control's 31.

**Cost.** A row for each fact of each moving zone, and one byte in an opening.

**Failed attempts.** They are in the decision.

**Test.** `ManyZonesMoveTest`, which counts bytes in the store and on the link, and goes on with a move from the rows of 0.7.
