# An island behind a paused former site missed joins

Script: `island_behind_paused_former_site_misses_joins`. Found by the independent checks of 0.5.0.

**How it showed.** As in [the case with a cut link](island_behind_former_site_misses_joins.md), but every time.

**Cause.** The same. The site was never found silent, so no reminder mended it by chance.

**Fix.** The same.

**Test.** `JoinsTest`, in which no party is ever found silent. Without the fixes, 35 of its 100 seeds fail.

## What an independent check then tried

An independent check ran the script, which passed. It also produced the fault at 0.5.0 and then upgraded every party. The island then resolved the site that it had missed, with no order.
