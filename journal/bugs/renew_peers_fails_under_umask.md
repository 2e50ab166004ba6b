# Keys could not be renewed under umask 177

Script: `renew_peers_fails_under_umask`. It has no id. Found by the independent check of the last fixes for keys.

**How it showed.** `keys renew-peers` failed with "permission denied", and left a folder behind.

**Cause.** A mend had put the draft in a private folder, and the umask took that folder's search bit.

**Fix.** The folder's mode is set once it is made.

**Test.** `PrivateFilesTest.theDraftsFolderCanBeEnteredWhateverTheUmaskLeftOfIt`.

**Cost.** None.

## What an independent check then tried

An independent check ran the script, which passed. As root it also renewed through a symbolic link, under umask 777, in a setgid folder. The link, group and mode stayed, and no draft was left.
