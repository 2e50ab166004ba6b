# The dashboard stays green for a gateway that has stopped answering

**Open.** K105.

**How it shows.** Three refreshes take half a second each, and then the gateway freezes. The page passes for current for 14 s. After quick refreshes it is under 5 s.

**Cause.** The page pauses for 20 times the cost of a refresh, up to 10 s, and counts as out of date only after that pause and a grace.

**Test.** `serve.http.KnownBugsIT.aGatewayThatFreezesAfterSlowRepliesIsShownAsUnknownWithinSeconds` runs the page's loop in Chromium on a virtual clock. The misleading labels for a healthy Mars and for the orbiter have no test.
