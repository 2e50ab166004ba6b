# A member at a new address disowned its folder

Script: `member_at_new_address_disowns_its_folder`. Found by the independent check of the fixes to storage.

**How it showed.** A member was replaced by one of the same name at another address. At its next start the new one called its intact folder another member's, and `vouch` refused it too.

**Cause.** [The fix for cloned disks](cloned_disk_outvotes_saved_update.md) caused it. It took a log that remembers a peer of its own name for a clone, and the new node had heard the old one.

**Fix.** The owner's name decides where there is one. Only a log without it is judged by its peers, and then by name and address together.

**Test.** `DiskFaultTest.aLogThatNamesNoOwnerIsNotThatOfAPeerWhichItRemembers`, which fails with the first rule.

**Cost.** None.

## What the independent checks tried

The independent check ran its script again, which passed. Gateways that were replaced under load, or upgraded and taken back, kept their folders.
