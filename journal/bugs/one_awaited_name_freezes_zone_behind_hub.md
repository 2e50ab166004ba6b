# One name under a caveat froze a zone behind a hub

The independent check of hubs found it, with `one_awaited_name_freezes_zone_behind_hub`. An outpost that joined a hub kept its old serial for as long as an unrelated primary was down.

**Cause.** The hub held the outpost's comparison back until all its held names had come again. The origin had parked the request for one of them.

**Fix.** A name under a caveat holds the comparison back only until the origin has been heard again (`PassedOn.isAskedAgain`). While a caveat stands, the hub looks again at each arrival and each heartbeat.

Leaving such names out at once was rejected: in an outage, the outpost would lose all that it holds under a caveat at an apex. A word from the origin that it has parked a name would be exact, but an origin at 0.7 sends none.

**Cost.** On a long link, a held name under a caveat can miss at the outpost for up to a round trip of its hub, if the hub lacks it when the outpost joins.

**Test.** `HubAnswersTest.aNameUnderACaveatWaitsAloneWhileTheSourceChanges`.
