# A new plan ended a forgotten site's link

It has no script or id. It was a lead of the independent check of a fleet's operation.

**How it showed.** After `plan replace` under `awaits-joins`, a forgotten site came back with no contacts.

**Cause.** The plan was stated whole, with a later version than the forgotten link's.

**Fix.** While the alarm stands, a plan is stated link by link.

**Test.** `ForgottenJoinsTest.aNewPlanLeavesTheShipsLink`, which fails without the fix.

**Cost.** Such a plan is longer on the links, and must be given again later to end a link that the island does not know. Refusing it was no option: a new plan may be the only way to reach the keepers.

**What is left.** By reading, a plan that changes which sites are fastest also changes which are awaited.

## What an independent check then tried

An independent check gave `plan replace` at a real headquarters under `awaits-joins`. Once the join was back, the forgotten site had its link, and its names resolved.
