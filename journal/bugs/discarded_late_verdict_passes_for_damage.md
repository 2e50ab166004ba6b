# A discarded late verdict raised a false `replica-repairing`

The independent check saw it in two recorded histories. It has no script. The zone then stood still until all its names had come again.

**Cause.** An island discards a late verdict that may be out of date, as when a drop of that name has just come. Its source had counted that verdict in the zone's digest, so the next seal did not fit.

**Fix.** The name is asked for again, [unless a change has brought it](overtaken_late_verdict_is_requested_again.md), and the zone's digest is not checked until it has come (`DiscardedVerdicts`).

**Cost.** One more request for a discarded name that no ticket awaits.

**Test.** `TurnsTest.aLateVerdictThatIsDiscardedPassesForNoDamage`.
