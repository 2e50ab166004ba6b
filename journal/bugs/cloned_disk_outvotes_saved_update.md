# A cloned disk outvoted a saved update

Script: `cloned_disk_outvotes_saved_update`. Found by the check of the cluster's core.

**How it showed.** B lost its disk and was rebuilt from an image of A's, which lacked an update that B and C had acknowledged. A and B served without it, gave its serial to another, and outvoted C.

**Cause.** Nothing in a folder said whose it was. An image keeps the stamp's inode, and A's counts were not below those that B had last shown.

**Fix.** The log notes its member's name, and another member takes it for an untrusted folder. A log of an earlier version has no name, but it lists the peers that it has heard, and no node lists itself. So those clones show too. `vouch` refuses such a folder.
The key is written in every format: it is no replicated state, and an earlier version passes over it.

**Tests.** `DiskFaultTest.anImageOfAnotherMembersDiskCannotOutvoteAWrite` and `aLogThatNamesNoOwnerIsNotThatOfAPeerWhichItRemembers`. The first fails without the check at the start.

**Cost.** A folder can no longer be handed to a member of another name. That member is refilled instead.

## What the independent checks tried

The independent check found that the image of a disk that was formed but never started still outvoted an update (`clone_of_unused_disk_outvotes_saved_update`). It also found that the fix made a member that had kept its name at a new address refuse its own folder (`member_at_new_address_disowns_its_folder`). A folder with the new keys ran under 0.3 again.
