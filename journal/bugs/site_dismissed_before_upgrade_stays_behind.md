# A site that 0.5.0 had dismissed was not told

Script: `site_dismissed_before_upgrade_stays_behind`. It has no id. Found by the independent check of a fleet's operation.

**How it showed.** After the upgrade it denied a new name for all of the 90 s that it was watched.

**Cause.** 0.5.0 kept no trace of a dismissal, not even the session's number.

**Fix.** Once after the upgrade, each island that would take this island's feed directly and has no session here is told that all its sessions have ended.

**Test.** `EarlierDismissalTest`, which fails without the fix.

**Cost.** One message for each such island, which waits if it is away. A site that still runs 0.5.0 ignores it, and finds out by its timer of ten minutes or more, as before.

## What an independent check then tried

An independent check ran the script, and the dismissed site got the new name. It also upgraded a headquarters beside a site of 0.5.0 that had no subscription. That site raised no alarm, and could subscribe afterwards.
