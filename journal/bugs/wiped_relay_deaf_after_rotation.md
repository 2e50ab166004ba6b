# A relay that lost its store after its neighbours' rotations heard nobody

Script: `wiped_relay_deaf_after_rotation`. Found by the check of the operator's tools.

**How it showed.** Both islands had switched keys and retired none. The wiped relay knew only the old keys, and dropped all that they sent.

**Cause.** A party that had switched spoke only with its new key, even to announce it.

**Fix.** A party addresses the newest key of ours that it knows, so bundles to it are tagged with that key, if it is still listed (`Neighbour.voices`). To a silent neighbour, probes and notices also go under our oldest listed key. Acknowledgements and batches from position 0 are sealed with each listed key; an island does that from format 4. `Keyring.voices` has only listed keys, so a retired one is never used, and what is accepted has not changed.

**Test.** `LostStateTest.aWipedRelayLearnsTheKeysThatItsNeighboursHaveSwitchedTo` and `aWipedRelayLearnsAPlanAndKeysTogether`. Without the fix, the update never reached Tharsis. `aRetiredKeyIsNotUsedForARelayThatKnowsNoOther` guards the limit. The simulation used to hand a wiped relay every announced key, which hid the bug; it now gets the founding file.

**Cost.** During a rotation, whole logs and their acknowledgements go twice. So do probes and notices to a silent neighbour, once the party has switched.

**Wrong turns.** The guard's first version expected the relay never to hear Earth after the retirement. It did, rightly: Tharsis passed it Earth's signed statements. Answering with both of the keys that a neighbour used was dropped on paper, since two parties would keep each other on old keys.
