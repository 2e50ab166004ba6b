# A moved zone's kept copy is said to go by itself

Seeds 122 at ce2fa87b9, and 7022 at 63db2ac54. Found by the simulation in CI, and traced by the independent reading of the stored rows.

**How it showed.** A move never finished. The old island's `zone-moved` said that its copy would go once the new island listed the zone, which that island already did.

**Cause.** The new island had begun with another file before it had the papers. The old island then keeps its copy on purpose, as that may hold the only copy of some updates. Neither the alarm nor the simulated operator knew of that case.
It came up in about one seed of a hundred, so any change of timing could bring it into the seeds of CI.

**Fix.** The alarm says that the new island began with another version, and asks for an export and `zone remove --force`. The simulated operator forces that removal after a restore, but does not carry the copy's updates over. We first suspected a leader's task that had been skipped, wrongly.

**Cost.** None.

**Test.** `LatePapersTest.aRemovalThatWaitsKeepsItsCopyWhileAnotherFileIsUnchecked`.
