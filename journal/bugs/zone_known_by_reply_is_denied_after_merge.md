# A zone known by reply was denied after a merge

Found by the independent check of zones and names, on real processes, with the script `zone_known_by_reply_is_denied_after_merge.py`. It is KW23.

**Cause.** The reply that ended it dropped its replica, with no remnant.

**Fix.** It stays until a later list, and until the zone above has reached that.

**Test.** `CutsTest.aZoneThatOnlyRepliesToldOfEndsWithAList`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check read this change and saw no fault in it. It ran no case of its own for it.
