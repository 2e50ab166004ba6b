# An alias is not followed to another island's resolver

**Fixed.** Script: `moved_alias_elsewhere_is_not_followed`. Found by an independent check of the fixes for wanted names.

**How it showed.** A preloaded alias was pointed at another outside name, and missed in the next outage. Its zone was a third island's, held name by name, or the island's own.

**Cause.** `Keeper` took every reply to bring the target, which only holds within one origin. An own name had no row.

**Fix.** A target is wished for unless a reply brings it. A preloaded own name keeps its wish for 45 days.

**Test.** `OutsideTest.anAliasIsFollowedToAnotherIslandsResolver`.

**Cost.** A row for each preloaded own name, and a lookup for each alias in the walk.

## What an independent check then tried

An independent check preloaded aliases in own, hidden, local and partial zones, under a wildcard, and in a chain through a third island. It killed and restarted the gateway, and then moved each alias. All were answered with their new targets in the outage.
