# A rewritten secrets file took its folder's default ACL

Script: `renew_peers_takes_default_acl`. It has no id. Found by the independent check of the last fixes for keys.

**How it showed.** After `keys renew-peers`, another user could read the keys, and the gateway could not.

**Cause.** The draft inherited the ACL, and a copy of a file that has none removes none.

**Fix.** The draft's private folder loses its default ACL before the draft is made. Java has no call for that, so it uses `removexattr`.

**Test.** `PrivateFilesTest.oneWithNoAclDoesNotTakeItsFoldersDefault`.

**Cost.** None.

## What an independent check then tried

An independent check read the change and ran the script. The same users could read the file before and after.
