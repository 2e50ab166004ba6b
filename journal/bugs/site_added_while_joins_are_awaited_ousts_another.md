# A new site took the number of a forgotten one

Script: `site_added_while_joins_are_awaited_ousts_another`. It has no id. Found by the independent check of a fleet's operation.

**How it showed.** A site was added at a restored headquarters under `awaits-joins`. A forgotten site's join was then rejected, and it was out of the fleet for good.

**Cause.** The free number was the lowest that the backup lacked. `party add` took any number that the backup lacked.

**Fix.** Each restore draws a range of numbers above a million from its epoch, and free numbers come from there. Under `awaits-joins`, `party add` takes no other, unless the entry was exported by a party that knows of its join.

**Test.** `ForgottenJoinsTest`, for a site and for a party, which fails without the fix.

**Cost.** Such a number takes up to four more bytes wherever a bundle names it.

**Why not only refuse.** `site add` [is refused](site_added_while_joins_are_awaited_cannot_form.md) until `resume` takes effect. But `--no-wait` must let work go on, a backup may show no neighbour to wait for, and a join may have missed every keeper. So the range outlasts the alarm.

**What is left.** After `--no-wait`, or with a backup that shows no fleet, an operator can give a new site a forgotten one's very name or suffix. An island that is wrongly formed as new gives low numbers until a neighbour tells it so.

## What an independent check then tried

An independent check ran the script on real processes. The new site got a high number, and both it and the forgotten site resolved everywhere. A site could also be added after a `resume` of one named suffix. The guard of `party add` was only read.
