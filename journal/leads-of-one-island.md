# Leads about one island

These came from reading the log, the fence and the storage of 0.5.0.

| lead | what came of it |
|---|---|
| An unreadable sector in one of RocksDB's files ends the process. | [Mended](bugs/unreadable_history_defeats_salvage.md). A failed read of a write-ahead file was not tried. |
| `Comparer.digest` drops a failed read in silence. | By reading, the same fix covers it. Such a read is now damage, which the store reports from any thread. |
| The reserve is not freed when a start needs more than is free. | [Mended](bugs/history_outgrows_start_reserve.md), except for inodes and quotas. |
| A subscriber's history outgrows the reserve. | The same fix counts it. It was not tried on a subscriber. |
| A peer that agreed to a refill refuses the member for good once it has moved. | Not run. By reading, `Seats.claim` does refuse it if the peer missed the new folder, until a third member's greeting names that folder. |
| An empty gateway keeps a mistyped address. | [That is needed](bugs/gateways_renumbered_before_first_start_are_strangers.md), and loses nothing. |
| A silent resolver prolongs a cut. | [Mended](bugs/silent-resolver-holds-up-peers.md). |
| A host name with an underscore has no host in a URI. | The config refuses such a name. |
| A return never ends where other reloads are slow. | [The fix for many zones](bugs/returning_gateway_chases_updates_for_ever.md) covers any slow reload. |
| A signed zone's index may differ after a restart. | Not tried. |
| Skips and disputes were only read. | A dispute has since been run on real gateways, with an agent that changes a record: see [KW34](bugs/right-member-removed.md). A failing entry has not. |
| `node --form` skips the refusal of mixed address families. | No bug. It refuses any island of several members, and one member has no peer to miss. |

## Known bugs that stay open

These were looked at by reading only.

| bug | why |
|---|---|
| KC25, `chown -R` | The stamp's birth time would pass a `chown`, but also a backup that is copied back in place. That trades a refusal for a loss. A counter outside the folder would need a second sync for each write, and a second volume in a container. |
| KC5, no reserve left | It needs [a start that writes nothing](bugs/k76-start-on-a-full-disk.md). |
| KC22, no majority at the final entry | That wait is in the last program of 0.4. |
| KC4, a trial restore that is met first | [No evidence](bugs/trial-restore-met-first.md) tells it from an island that must hold its zones back. |
| KW20, most clocks wrong | [No rule](bugs/most-clocks-step-forward.md) tells a wrong step from a correction. |
| KO26, no second copies | A fetched checkpoint gets its twins only from the check that follows it (`Scrubber.opened`), which needs room. One from before the addition lists two voters, so the simulation asks for twins that a third member does not need. A second member would lack them until a later check. The seed was not run again. |
