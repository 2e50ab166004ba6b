# The dashboard stayed green for a gateway that had stopped answering

K105. Found by a check of the dashboard.

**How it showed.** Three refreshes took half a second each, and then the gateway froze. The page passed for current for 14 s. A healthy Mars was "unknown until the next heartbeat", and the contacts were "Open" while Earth was nine days away.

**Cause.** The page pauses for 20 times the cost of a refresh, and counted as out of date only after that pause. A heartbeat's age was judged without its light time. The tile looked only at the island's own links.

**Fix.** After 1.5 s without a reply the page asks `/healthz`, and after 4 s it turns grey. A heartbeat is overdue only after the plan's light time too. The tile says "Partly open", and when the furthest party's way opens.

**Test.** `DashboardScriptsIT`. Its virtual clock used to skip the page's timer during a pause, which no browser does, and now runs it. `DashboardIT` had asserted "Open" in the middle of Earth's blackout, and now asserts the new words.

**Left.** The page knows the routes to the first eight islands only, and takes no light time for the others.

**An independent check reports:** "I froze a real gateway three times under Chromium, and the page turned grey after 3.5 to 3.7 s, came back in 0.1 s, and was never grey in 60 looks while the gateway was healthy."
