# A carried replica denied the names that its new island had added (J16)

A reading of the journal found it. It has no script. During a move, a subscriber showed the zone's last version, and denied each name that was new at the taker until the whole copy had come.

**Cause.** The replica takes no step before that copy, and nothing marked it as incomplete.

**Fix.** It has a caveat at its apex, which lingers like an ended one until the replica is followed and has reached the listed version (`Claims.doubtUntilCaughtUp`).

**A failed attempt.** The caveat first began only once a heartbeat listed a later version, to spare an idle zone. In the test, no such heartbeat was taken while the copy was on its way.

**Cost.** Absent names of a moving zone miss until its copy has come, even if nothing has changed.

**Test.** `CarriedDenialsTest`.
