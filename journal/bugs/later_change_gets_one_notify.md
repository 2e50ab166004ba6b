# A later change inherited an earlier one's failed NOTIFYs

Script: `later_change_gets_one_notify`. Found by the check of existing DNS servers.

**How it showed.** A change that came after nine failed NOTIFYs was tried once, and the secondary stayed behind until its REFRESH.

**Cause.** `Agenda.add` keeps a name's count of failures, which is right for the back-off from a failing primary. `Notifier` gave up by the same count.

**Fix.** A change calls `Agenda.restart`, which begins a new count, also if a try is under way.

**Test.** `NotifierTest.eachChangeIsTriedTenTimes` counted 10 requests without the fix, and 19 with it.

**Cost.** A dead secondary of a busy zone is tried more often.

## What the independent checks tried

The independent check read the change and ran the script, which passed. It tried no variant.
