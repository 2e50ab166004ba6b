# A list that was converted from 0.4 showed no sites

Found by reading, in the check of excerpts. It is KW13.

**How it showed.** An origin whose list had no deeds sent it to a new subscriber as it was. A site with that list denied the names of another site.

**Cause.** The deeds came only with the next heartbeat.

**Fix.** Such a list is not sent, and makes a heartbeat due. A converted hub can still pass one on, so at a site it speaks for no name.

**Test.** `ConvertedListTest`.

**Cost.** At such a site, the origin's names miss until its next list has come.

## What an independent check then tried

An independent check read the change at the origin, and found that it depends only on replicated state. It did not run a conversion from 0.4.

## What an independent check then tried

An independent check read the change at sites, and saw no fault in it. It did not run a conversion from 0.4.
