# A private zone's DS set missed for good

Script: `private_apex_ds_is_pending_for_good`. Found by the independent check of the clients.

**How it showed.** Each query for the DS set of `corp.internal.` got a ticket, which was refused at once.

**Cause.** The lookup waited for the resolver's zone above, which never fetches a private name.

**Fix.** `Walk.zoneFor` lets the zone itself deny it.

**Test.** `OutsideTest.theDsSetOfAPrivateZoneIsNotAskedOfTheResolver`, seen to fail without the fix.

**Cost.** None.

## What an independent check then tried

An independent check read the change and ran the script. The query got NOERROR, and the inbox stayed empty.
