# Behind a hub of 0.3, a subscriber drops a zone that its origin forgot

Script: `forgotten_zone_is_dropped_behind_old_hub`. Found by the independent check of the fixes to followed zones. **Open.**

**How it showed.** The origin went back to a copy of its folder from before a zone, and added and removed two others while its hub of 0.3 was down. The subscriber then dropped its replica, the last copy, with no alarm. Behind a hub of this version it keeps it under `forked-history`.

**Cause.** Not traced. The hub probably lists the zones without the origin's numberings, and `Witness.send` states numberings only to an origin that is the direct upstream.
