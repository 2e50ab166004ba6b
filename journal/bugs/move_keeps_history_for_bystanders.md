# A move keeps history for islands that never subscribed

Script: `move_keeps_history_for_bystanders`, in `checks/known`. It has no id. Found by the independent check of [the mend for islands behind a hub](move_skips_serials_behind_hub.md). It is open.

**How it shows.** Both origins keep history until `dismiss` for an island behind a hub that is switched off or runs 0.5.0. By reading, the papers also drop all followers past 4 MiB, which 400 zones and 1,000 such islands would reach.

**Cause.** That mend counts every island behind the hub, and these never say that they need nothing. It stays, since skipped serials are worse.

**Left to try.** Let the hub's next report free the islands that it does not name.
