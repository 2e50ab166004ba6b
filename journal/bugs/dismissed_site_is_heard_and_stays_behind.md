# A dismissed site stayed behind though it was heard

Script: `dismissed_site_is_heard_and_stays_behind`. Found by the independent checks of 0.5.0.

**How it showed.** It denied a new name for over ten minutes after it came back.

**Cause.** `dismiss` told it nothing, so only its own timer for silence found out.

**Fix.** The end of its session is sent to it, as after a restore.

**Test.** `FleetOperatorTest.aDismissedSiteSubscribesAgainAsSoonAsItIsBack`, which fails without the fix.

**Cost.** One message waits for the island. If that never returns, it raises `unacknowledged` until the island is removed.

## What an independent check then tried

An independent check dismissed subscribers under load, one of them at 0.5.0 and one just before the leader was killed, and each caught up. A running site that is removed and entered again is still not told that its session has ended: `site_added_again_stays_behind`. A dismissed site that is away is not counted as behind: `site_list_hides_dismissed_site`.
