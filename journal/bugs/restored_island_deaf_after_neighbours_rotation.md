# An island restored from before its neighbour's rotation heard nothing

Script: `restored_island_deaf_after_neighbours_rotation`. Found by the check of the operator's tools.

**How it showed.** Earth had switched keys since Tharsis's backup. The restored Tharsis withheld every Earth name, for good.

**Cause.** Earth spoke only with its new key, even to announce it.

**Fix.** The same as for [a wiped relay](wiped_relay_deaf_after_rotation.md): a neighbour is answered with the listed key that it addresses.

**Test.** `LostStateTest.aRestoredIslandLearnsTheKeyThatItsNeighbourHasSwitchedTo`. Without the fix, the update never reached Tharsis.

**Cost.** Nothing more.
