# Messages that wait though a better way is open

**Open.** Each is left by a fix that is named below. No further fix was tried.

| id | how it shows | why it is left | test |
|---|---|---|---|
| `full-relay-of-0.3` | Each message is first sent to a full relay, and goes round only when its report is overdue. | The relay answers probes. `relay_with_full_disk_is_not_gone_round` says why the sender must believe them. | `dtn.stream.KnownBugsTest.aFullRelayThatStillAnswersIsGoneRound`, with a stand-in for the old relay |
| `daily-gap-of-a-hub` | A change waits for the hub's next contact, beside an open link. | Leaving the hub each day would cost two round trips a day; see `retired_hub_stops_feed_for_good`. | `SilentHubTest.aChangeInAHubsDailyGapTakesTheWayThatIsOpen` |
| `replies-on-a-thin-link` | A backlog of fetched names keeps to a thin link that is 50 ms quicker. | They share a channel with the replies that hosts wait for; see `thin_direct_link_starves_drain`. | `dtn.stream.KnownBugsTest.aBacklogOfRepliesLeavesAThinWayForAWideOne` |
| `shared-messages-on-a-thin-link` | So does a backlog for several islands. | Multicast packets are sorted to one custodian as they are stored. | `dtn.stream.KnownBugsTest.aBacklogOfSharedMessagesLeavesAThinWayForAWideOne` |

`replies-on-a-thin-link` was [mended later](replies-on-a-thin-link.md).
