# A member that was formed late is no spare

**Open.** Script: `checks/known/late_member_is_no_spare.py`. It has no id. Found by the independent check of [the mend that caused it](formed-again-beside-a-member-that-never-ran.md).

**How it shows.** Two gateways have served, one dies, and the third starts for the first time. They refuse until `vouch`.

**Cause.** A first start waits for every member, since the folder may be that member's second.

The mend stays, as the bug that it ends lost saved updates. The alarm now names this case.

## Why the running peer cannot decide

The obvious fix lets C vote once B, which has served, accepts its folder and knows of no earlier one. Take A and B, which have served, and let A stop. C starts, and B and C save an update. C is then lost and formed again, B stops, and A returns.
A has served, and knows of no earlier folder of C. That is all that B knew, so the rule lets A and C serve, and they deny the update.

| way | why not |
|---|---|
| C counts only once a peer has recorded its folder. | B has recorded it in that story, and A still cannot know. |
| Only the first of the two peers by name may admit C. | It is safe against that story, but C may have followed the other as leader. It would also mend only half of the cases. |
| B admits C if B's log has an entry that was committed after C was formed. | It trusts the clock of a new machine. One that is slow would lose updates in silence. |

None was built.
