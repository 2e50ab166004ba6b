# A recorded bundle took a TCPCL session

Known bug KS4, with no script. Found by reading, when [TCP was added](../tcp.md).

**How it showed.** A caller that repeated one of a neighbour's old bundles was sent the link's data, ahead of the listed address. Sixteen such callers displaced the real one.

**Cause.** A tag shows who made a bundle, and not who has sent it now.

**Fix.** A caller is sent a random number, in a new kind of frame, and must return it under its tag on the same session. Only the end that has dialled answers, or a stranger could call the neighbour to have its own challenge met.
Sessions that are dialled or proven come first, and go back to the front whenever one brings a bundle. Unproven callers displace only each other.

**Options.** TLS would need certificates between parties, which have none. Sending unproven callers nothing would cut off an island at 0.5.0 that dials in, since it ignores the frame.

**Tests.** `TcpConvergenceLayerTest`: `aCallerThatRepeatsAnOldBundleDoesNotComeBeforeTheListedAddress`, which was expected to fail, `recordingsNeitherDisplaceACallerThatHasMetItsChallengeNorTakeItsData` and `aChallengeIsAnsweredOnlyByTheEndThatHasDialled`.

**Cost.** Two small bundles for each session. A caller at 0.5.0 is sent one a minute, and can be displaced as before until it is upgraded. So can an agent that dials in, which has no key; it is sent no data.

## What an independent check then tried

An independent check had 0.5.0 dial this version, this version dial 0.5.0, and an island of three dial one of this version. Updates crossed both ways in about a second or less, also after kills at either end and pauses of the three's leader, and the new frame raised no alarm. It did not repeat a recorded bundle.

## Later: callers that answer no challenge

An agent has no key, so sixteen recordings could still displace it. Its listed address is the only evidence, so callers from each listed address are now a kind of their own.
Never displacing them was the first idea, but an agent that restarts must be able to push out its own dead calls. Test: `onlyACallFromItsOwnListedAddressDisplacesACallerThatAnswersNoChallenge`.
