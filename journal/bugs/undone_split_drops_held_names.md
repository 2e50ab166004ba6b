# Held names miss if a change of zones is undone before it has been heard

KO90. Found by the simulation's story `Resolving`, in seeds 52000003 and 52000020, as [former zones](../former-zones.md) were built.

**How it shows.** A zone or resolver is added below another, and removed again within the link's delay. A held name misses from the first reply until the second, and for an outage if the link falls between them.

**Cause.** The first reply drops the name from the zone above, and brings it in the new zone. The list has overtaken that reply and no longer has the new zone, so only the drop is taken.

**Fix.** If the overtaken reply brings names that the zone above holds, and that nobody has asked for, it is taken and its zone is removed at once. So they answer from a former zone, just as if the list had come second. Other overtaken verdicts are still discarded, so a hidden zone's tickets get no answer from them.

**What is left.** If an apex is removed and added again before an island has heard, its replica is emptied. The former zone goes with the first seal of another serial, which may have only some of the names. An apex has one former zone, so no mend was built for that, and `Resolving` still does not judge an island that is two changes behind.

**Test.** `WantedNamesTest.aNameStaysThoughASplitIsUndoneBeforeItsReplyHasCome`, which was expected to fail.
