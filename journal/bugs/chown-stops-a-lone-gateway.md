# `chown -R` stopped a lone gateway

H7, from the known issues. After `chown -R` or `chmod -R` a gateway raised `untrusted-folder`, and a lone one waited for `vouch`.

**Cause.** A stamp was known by its inode and its time of change, and those commands set that time. It was chosen because a backup that is copied back in place keeps the inode.

**Fix.** A stamp now also has 64 KiB reserved past its end. No copy has that room, and `cp` or `tar` frees it by opening the file for writing. A change of owner or mode leaves it alone. A stamp is intact if it has either sign. An old stamp is emptied before it is deleted, since a copy of hard links would keep its room.

| other option | why not |
|---|---|
| Use the time of birth. | A backup that is copied back in place passes. |
| Accept a new time of change if the owner or mode differs too. | Scripts and containers repeat `chown` with the same owner. |
| Make the stamp a symbolic link, which `cp` must replace. | Tools that follow links fail on it, or write through it. |

**What the independent check found.** A copy of hard links passed after `restore --replace`, which deleted the stamps without emptying them (`hard_linked_copy_passes_after_restore`). A first mend let a stamp with a second link count only by its time of change. Its test passed and the script did not, as the other link was gone by then. `Replacement` now empties the stamps too (`ReplacedStampTest`). If the original is deleted by hand, such a copy still passes, like a folder that was moved aside and back.

**Cost.** One `fallocate` for each stamp, about once a second under writes. On a file system without that call the bug stays.

**Tests.** `StampTest`, which also puts seven kinds of copy back.
