# A witness behind a hub ends the wait without the note that it held, after two restores

**Promise.** G13. The known issue excuses a lost `hide` only if no island heard first knows of it. Ceres was told of it, and Ceres's answer ends the wait.
**Harm.** Earth hides vault.earth. after its backup. It is restored, hides another zone while still under `hiding-unknown`, loses its folder and is restored again. The alarm ends, vault.earth. is public, and the hub reads its record. Ceres no longer has the first note.
**Cause, by reading.** `Hiding.hold` (Hiding.java:269) replaces the note with one that the origin wrote while in doubt, which lacks the earlier orders. The old note is returned only to the origin's epoch of that moment, and the transport drops that at the next restore. `Hiding.testify` (:224) then answers with the new note alone.
**Repeats.** 2 of 2 on main, and the control passes. An earlier form, in which Ceres's link returned only after the second restore, leaked in 1 of 2.
**Old or new.** The leak is new (149fc890). 455922ac does not get the order back either, but stays under `hiding-unknown` and sends nothing (2 of 2, one of each form).
**To try.** Have a witness keep the replaced note beside the new one, and return both, until it gets a note that was written out of doubt.

An independent check of the fixes found this. It is open, and its script is `checks/known/witness_behind_hub_loses_note_in_two_restores.py`.
