# Renewing peer keys dropped the secrets file's ACL

Script: `renew_peers_drops_acl`. Found by the independent check of the fixes for repeated and abandoned requests.

**How it showed.** An ACL let the gateway read root's file. After `keys renew-peers` the gateway could not read it, and the file's group could.

**Cause.** The fix of `renew_peers_locks_gateway_out_of_secrets` copied the mode and not the ACL. With an ACL, the mode's group bits are its mask.

**Fix.** `PrivateFiles.rewrite` starts its draft as a copy of the file with its attributes, which on Linux include the ACL. The copy gets its mode before its ACL, so it is made in a private folder. Two cases were not tried: a file system that refuses the ACL, which Java does not report, and a file with no ACL in a folder with a default one.

**Test.** `PrivateFilesTest.aRewrittenFileKeepsItsAcl`.

**Cost.** None.
