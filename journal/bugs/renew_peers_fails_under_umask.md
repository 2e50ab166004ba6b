# `keys renew-peers` fails under umask 177

Script: `checks/known/renew_peers_fails_under_umask.py`. **Open.** Found by the independent check of the last mends. It has no id in `KNOWN-BUGS.md`.

**How it shows.** An owner who is not root gets "permission denied", and a draft folder stays. The secrets are unchanged.

**Cause.** The private folder that the mend of `renew_peers_drops_acl` added has no search bit.

**To try.** Set its mode just after it is made.
