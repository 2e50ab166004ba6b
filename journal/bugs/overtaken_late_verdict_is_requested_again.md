# A name whose change overtook its late verdict was requested twice (P7)

The history checker found it on busy cores: 4,083 requests for 4,009 names. It has no script. No release had it.

**How it was traced.** The excess was there before the first fault. One gateway's log of effects showed a single entry that asked again for 113 names, all from one late reply. A hundred were under the hot wildcard, whose edit had overtaken that reply. The check allows for 39 targets of aliases that needed no request, which leaves 74.

**Cause.** Since [the mend of a false `replica-repairing`](discarded_late_verdict_passes_for_damage.md), every discarded late verdict was asked for again. But the commonest reason to discard one is that a change has already brought a later verdict. The name is then held, and the source's digest counts that later verdict, so nothing is missing.

**Fix.** `LateReader` does not ask again for a name that a replica in good order holds. It still does during a repair or a comparison, when the held verdict may be the older one.

**Cost.** None.

**Test.** `TurnsTest.aNameWhoseChangeOvertakesItsLateVerdictIsNotRequestedAgain`, which counted 9,744 requests for 5,000 names without the fix. The simulation has the invariant already, in `P7_ONE_REQUEST`.
