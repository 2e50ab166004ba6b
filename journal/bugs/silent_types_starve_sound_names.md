# Types that never reply starved sound names

Script: `silent_types_starve_sound_names`. Found by an independent check of version 0.5.0.

**How it showed.** Twelve names whose servers reply only to A kept a name in use at its old address for many times its TTL.

**Cause.** Each look waited for 13 silent types, in the places of sound names.

**Fix.** A look leaves out the types that its name was taken without. `LackingTypes` tries them on the side, one at a time for a name and eight in all, within the 16 queries of failing names. A reply makes the name due.

**Test.** `OutsideTest.typesThatNeverReplyHoldUpNoAddress`, seen to fail without the fix.

**Cost.** With many silent types, one that begins to work is found later. Until then it gets an error, as before.

**Not chosen.** Counting such names as failing frees the others, but their own addresses would then wait twice as long as before.

## What an independent check then tried

An independent check ran the script, which passed. After a resolver outage of 6 s the silent types were back in the looks, and a sound name that then failed briefly kept its old address for about a minute. That is `short_outage_lets_silent_types_starve_names`.
