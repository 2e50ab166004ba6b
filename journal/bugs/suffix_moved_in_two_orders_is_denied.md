# A suffix that moved in two orders was denied in between

Script: `suffix_moved_in_two_orders_is_denied`, and K20. Found by trying the list of known limits.

**How it showed.** One order took `depot.earth.` from Luna, and another gave it to Ceres 5 s later. In between, Tharsis answered NXDOMAIN from `earth.`.

**Cause.** After the first order the name fell to the owner of the suffix above, which had no such zone.

**Fix.** The zone is [awaited](zone_above_denies_moving_zone.md) from the first order on, whoever has the suffix meanwhile, and even if nobody has. The first order is not refused: an authority cannot know which zones another island has, and a suffix may be taken away for good.

**Test.** `MovingZoneTest.noIslandDeniesItWhileItsSuffixIsNobodysOrItsNewOriginLacksIt`. Without the fix Earth answers NXDOMAIN at once.

**Cost.** A published or hidden zone that is left under no suffix now takes no updates, like any other that has moved.

## What the independent checks tried

The independent check ran the script again, and none of 336 lookups was denied. It then took a suffix away in order to merge its zone into the zone above, and a third island denied the name during a drain (`zone_merged_across_islands_is_denied`).
