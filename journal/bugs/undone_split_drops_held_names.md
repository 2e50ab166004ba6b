# Held names miss if a change of zones is undone before it has been heard

**Open.** Found by the simulation's story `Resolving`, in seeds 52000003 and 52000020, as [former zones](../former-zones.md) were built.

**How it shows.** A zone or resolver is added below another, and removed again within the link's delay. A held name misses from the first reply until the second, and for an outage if the link falls between them.

**Cause.** The first reply drops the name from the zone above, and brings it in the new zone. The list has overtaken that reply and no longer has the new zone, so only the drop is taken.

Likewise, if an apex is removed and added again before an island has heard, its replica is emptied. The former zone goes with the first seal of another serial, which may have only some of the names.

**Why it is open.** The discarded verdicts could become a former zone. But the apex may have one already, from an earlier zone with another serial, and a hidden zone must not gain names. No such mend was built.

**Test.** `WantedNamesTest.aNameStaysThoughASplitIsUndoneBeforeItsReplyHasCome` is expected to fail. `Resolving` does not judge an island that is two changes behind.
