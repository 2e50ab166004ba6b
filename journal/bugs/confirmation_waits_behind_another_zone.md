# A confirmation waited behind one in another zone

Script: `confirmation_waits_behind_another_zone` (K67). It was a documented limit.

**How it showed.** One whole zone stood still behind a large transaction. A confirmation in another zone of the same origin waited for it, though its own zone had caught up.

**Cause.** Replies that are ahead of a whole replica waited in one queue for each origin, and only its first was looked at.

**Fix.** From format 4 each zone has its own queue. The old one is sorted into them at the upgrade.

**Test.** `WaitingNamesTest.aConfirmationWaitsOnlyForItsOwnZone`, in both formats, and across an upgrade and a restart. Without the fix the second ticket stays pending.

**Cost.** The leader looks at the first reply of each zone that has any.

## What the independent checks tried

The independent check ran the script again, and it passed. It also had 959 confirmations answered while an island was upgraded node by node, and no gateway went astray.
