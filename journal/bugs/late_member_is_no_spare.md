# A member that was formed late is no spare

**Open.** Script: `checks/known/late_member_is_no_spare.py`. It has no id. Found by the independent check of [the mend that caused it](formed-again-beside-a-member-that-never-ran.md).

**How it shows.** Two gateways have served, one dies, and the third starts for the first time. They refuse until `vouch`.

**Cause.** A first start waits for every member, since the folder may be that member's second.

The mend stays, as the bug that it ends lost saved updates. The alarm now names this case. No other fix has been tried.
