# A miss after a confirmation and an unsubscribe lacks its keys

**Open.** Script: `checks/known/miss_after_confirm_and_unsubscribe_lacks_keys.py`. It has no id. Found by the independent check of [the mend for a miss after an unsubscribe](miss_after_unsubscribe_comes_without_keys.md), which caused it.

**How it shows.** An outage begins while the reply to a `confirm=true` in a whole signed zone is on its way. The operator unsubscribes. The next misses come without keys, so no answer validates. That breaks K8.

**Cause.** The confirmation leaves a watch on the apex. The misses overtake the island's request to forget it, so the origin takes the apex to be held.

**No fix was built.** Sending the apex again would not do, since the late request would then drop it. The mend stays: the old bug needed only the `unsubscribe` in an outage. It also takes a lone confirmation from 2,660 bytes to 7,800, with keys of RSA-2048.
