# An old list dropped a zone that was added again

Found by the independent check of zones and names, on real processes, with the script `old_list_drops_zone_added_again.py`.

**Cause.** Replies overtake lists, and the list removed whatever was at the apex.

**Fix.** A list removes only what is older than itself.

**Test.** `CutsTest.aListDoesNotDropAZoneThatALaterReplyToldOf`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check merged a zone and added it again, with 0.5.0 at either end of the link. Its name was never denied, and ended up answered from the new zone. It did not force a reply to overtake a list.
