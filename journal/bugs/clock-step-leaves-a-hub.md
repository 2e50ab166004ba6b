# A step of the clocks makes an island leave its hub

Found by the check of [caps and steps](caps-steps-and-stopped-gateways.md). It is KC18.

**How it showed.** After a step of an hour, an island goes round a hub that has been silent for minutes.

**Cause.** `Bypass.isDeaf` measures the silence in mission time.

**Fix.** Since b6104205 the wait has two halves, and the second counts from a note that the first has ended. [Two steps](../checks-of-0.7.md#two-steps-in-one-round-trip) can still end it. An earlier try took off the part of the wait that elapsed time had not counted. The test still failed, probably since it steps by a lab's skip, which moves elapsed time too. The try was undone.

**Test.** `SilentHubTest.aStepOfTheClocksIsNotTakenForAHubsSilence`.

**Cost.** None.
