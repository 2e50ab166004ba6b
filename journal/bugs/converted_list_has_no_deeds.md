# A list that was converted from 0.4 showed no sites

Found by reading, in the check of excerpts. It is KW13.

**How it showed.** An origin whose list had no deeds sent it to a new subscriber as it was. The denial that would follow was not run.

**Cause.** The deeds came only with the next heartbeat.

**Fix.** Such a list is not sent, and makes a heartbeat due.

**Test.** `ConvertedListTest`.

**Cost.** None. A hub that was converted can still pass on the old list until the origin's next one reaches it.

## What an independent check then tried

An independent check read the change, and found that it depends only on replicated state. It did not run a conversion from 0.4.
