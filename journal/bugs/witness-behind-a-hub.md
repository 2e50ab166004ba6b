# A restored origin never hears a witness that is behind a hub

Found by the simulation, seeds 602563 and 603029 at commit 00babdba.

**How it shows.** A restored island sends none of its zones, and keeps the alarm `hiding-unknown`, though every link works. `interisland dismiss` ends that.

**Cause.** The island waits until one of the backup's subscribers opens a session with it, or any island that knew its earlier epoch. The subscribers now follow it through a hub, and open their sessions there. The hub has never had its feed, or has lost it in a restore of its own, so its opening proves nothing.

**Fix.** From format 4 the origin asks each witness itself, and again if that one is restored. A witness that follows the feed returns its note, and then an answer with the epoch of the question, so that no earlier answer counts.
The answer ends the wait for that witness only.

A note that the origin writes after the restore could reach the witness through the hub before the question, and replace the one that is sought. So a note now names its epoch, and a witness behind a hub returns the note that one of another epoch replaces.

**Test.** `WitnessBehindHubTest`, in `simulation`.

**Cost.** Two new messages, `recall` and `recalled`, and a longer note. A witness below format 4 cannot be asked, so behind a hub it still needs `interisland dismiss`.

**Not taken.** Keeping the new note back during the wait would lose its orders in a second restore.

**An independent check of the fix reports:** "After one restore the witness's note came back in every variation, and a 0.3 witness kept the wait up until it was upgraded, with no alarm of its own. After two restores with a `hide` between, the wait can end without the first note, and the hidden zone leaks (a find)."

**A leak that it caused.** One return of the old note was not enough for [two restores](witness_behind_hub_loses_note_in_two_restores.md).

**Still open.** `SilentWitnessTest` shows two waits that only `interisland dismiss` ends. One is for the witness below format 4 (`older-witness-behind-a-hub`).
The other is for a witness that was formed again or restored, and has no feed of the origin when it is asked (`witness-without-the-feed`).
It could answer that it knows nothing. But it has lost whatever note it had, and islands that were behind it may still hold one, so that answer would turn a wait under an alarm into a leak. It stays silent.
