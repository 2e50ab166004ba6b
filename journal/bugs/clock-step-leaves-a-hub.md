# A step of the clocks makes an island leave its hub

Found by the check of [caps and steps](caps-steps-and-stopped-gateways.md). It is KC18. **It is open.**

**How it showed.** After a step of an hour, an island goes round a hub that has been silent for minutes.

**Cause.** `Bypass.isDeaf` measures the silence in mission time.

**Fix.** None. One try took off the part of the wait that elapsed time had not counted. The test still failed, probably since it steps by a lab's skip, which moves elapsed time too. The try was undone.

**Test.** `SilentHubTest.aStepOfTheClocksIsNotTakenForAHubsSilence` is expected to fail.

**Cost.** None.
