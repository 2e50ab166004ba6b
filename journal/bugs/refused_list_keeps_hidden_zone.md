# A refused list kept a hidden zone in service

Script: `refused_list_keeps_hidden_zone`. Found by the independent check of the [fix for rolled-back origins](rolled_back_origin_deletes_replica.md), which had caused it.

**How it showed.** Earth went back in time and forgot one zone. It then hid another and updated a third. Hours later Tharsis still served the hidden zone, and lacked the update.

**Cause.** To keep the forgotten zone, the subscriber refused the whole list, and so every later message of that feed.

**Fix.** It takes the list, and sets only the forked replica aside. That is served and ages, takes no copy, and shows in the alarm and the dry run until the adoption. A hub now passes such a list on, so it too ends a session with the news of a fork.

**Test.** `RollbackTest.theOtherZonesGoOnBesideAForgottenOne`, through a hub, also with the zone added again. Without the fix the other zones never caught up.

**Cost.** One more opening when a zone is set aside.

## What the independent checks tried

The independent check hid the very zone that had forked, and the subscriber went on serving it (`hidden_forked_zone_stays_served`). It also restored a subscriber that had set a zone aside, and no order could then serve or export that only copy (`restore_withholds_zone_set_aside_for_good`). Adding the zone again and adopting worked.
