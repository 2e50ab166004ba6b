# A giver could be removed while the taker's own replica lacked its tail

Found by the simulation, in seed 83000013, once `MovedSerials` no longer excused the holder.

**How it showed.** An authority subscribed to a zone, was behind, and was given its suffix. It would have let the giver be removed, and its replica would then have skipped the giver's last serials.

**Cause.** An authority that holds the suffix judges a removal by its list of followers, which leaves out itself.

**Fix.** It also refuses while its own replica is behind the version that the papers name. `--accept-loss` overrides that, as for any subscriber.

**Test.** `RetirementTest.orUntilItsOwnReplicaHasIt`. The seed passes with this change alone.
