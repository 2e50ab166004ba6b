# Renewed secrets take their folder's default ACL

Script: `checks/known/renew_peers_takes_default_acl.py`. **Open.** Found by the independent check of the last mends. It has no id in `KNOWN-BUGS.md`.

**How it shows.** After `keys renew-peers`, a user whom the folder's default ACL names can read a secrets file of mode 0440.

**Cause.** The draft inherits that ACL, and the copied mode opens its mask. The mend that keeps the mode brought this. It stays, since the lockout before it needed no ACL.

**To try.** Copy the file to a draft where no default ACL applies, or refuse such a folder.
