# Zones that one island serves alone

Identical sites each want their own `168.192.in-addr.arpa.`, but a zone needed a suffix, and a suffix has one holder.

| option | verdict |
|---|---|
| a second table of zones, read first | Every lookup pays for it, and updates, transfers, checkpoints and serials would each need a second path. The covered replica could stay current. |
| an origin name of its own | Some thirty places ask whether a zone is the island's own, and most would have to say yes. |
| an own zone, with its apex in a stored set | Taken. Lookups do not change, and updates, backups and ceilings work as they are. |

The set is asked where a zone could leave, and where deeds decide a zone's fate. One apex has one zone, so a local zone takes a replica's place, as a zone that has moved away does, and the replica is fetched again afterwards.

Serials needed one change: a new zone's numbering now counts a replica that is still shown. The guard on replicas already bars one that is older than the last shown.

- **A hidden pattern was not enough.** A zone that moves onto a hidden apex gets no mark in the list, so other islands would have denied its names.
- **A deed that names the apex outdates the local zone.** It brings a ceiling for that apex, and one record cannot bound two histories.
- **A hub refuses to cover what it passes on,** since the islands behind it would age with no alarm.

The first test failed because updates refused any own zone under another island's claim. The story `Covering` then failed in 2 of 80 seeds, where a repair's row outlived the covered replica.

## One serial for two zones

The guard let an equal serial pass. A local zone starts one above the replica that it covers, so one update at the origin was enough: after `zone remove`, other records were shown at the same serial, and a secondary kept the local ones.

| option | verdict |
|---|---|
| bar every equal serial from another origin or epoch | A zone that moves goes on from the same serial, so every move would miss until the next update. |
| bar it only after a local zone | It mends the case, and not the kind. An island that takes over a suffix, or is formed again, can repeat a serial too. |
| keep the digest of the last version shown, and bar a different one | Taken. A partial replica has no digest, so one that follows a local zone counts as different. |

`ForgeryTest` already held the wider case without noticing: two origins gave serial 1 to three names and to nine, and it expected the second to be shown. It now expects the bar, and then the next serial.
A row of format 4 has no digest, and reads as unknown. Two partial replicas at one serial still cannot be compared, but no secondary can copy those.
