# A hub denied a related name that its own hosts missed

A reading of the code suspected it, and the independent check of hubs showed it with `hub_denies_related_name_under_caveat`. An outpost got the denial of a mail host along with its MX record, ahead of the list with the caveat.

**Cause.** The hub tested only new requests against caveats, and not related or followed names.

**Fix.** Such a name is closed at the hub as it is at the origin (`HubOffer.isClosed`). So every path parks it, and a request for it no longer sends the outpost round the hub. A denial that the hub doubts for an unknown cut is parked likewise.

**Cost.** None is known.

**Test.** `HubAnswersTest.aHubSendsNoRelatedNameThatItsOwnHostsWouldMiss`.
