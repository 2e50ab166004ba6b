# A hub dropped its side of a fork without an adoption

Script: `hub_takes_fork_without_adoption`. Found by the independent record of mixed versions and hubs.

**How it showed.** A hub held a forked zone whole for an island behind it. That island unsubscribed, and the hub deleted the last copy of a saved update and cleared its alarm.

**Cause.** `Replicas.place` made every unwanted whole zone partial, whatever its history.

**Fix.** From format 4, a zone that has forked, or whose origin offers a new epoch, stays whole until `adopt`, which then makes it partial. If the fork is not yet known, the hub keeps the names that it holds and has its head compared (see `hub_loses_held_names_in_blackout`). The rest of the zone goes then, as nobody wants it.

**Test.** `WholeForOthersTest.itKeepsTheWholeZoneUntilTheAdoption`.

**Cost.** An unwanted zone takes its room until the adoption. If a fork proves false and clears by itself, the zone stays whole until the subscriptions next narrow.

**An independent check reports:** "I unsubscribed under `forked-history` and under `new-epoch`, with new and 0.3.0 origins, then adopted, updated and subscribed again, and also unsubscribed before the fork was known; all held."
