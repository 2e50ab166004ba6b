# A restore published a hidden zone

Script: `restore_publishes_hidden_zone` (K41). Found by trying the list of known limits.

**How it showed.** Earth hid a zone after its backup, lost its disk and was restored. Tharsis adopted the new epoch, and read a record that had been written since.

**Cause.** The hidden patterns were only in the replicated state, which a restore takes back.

**Fix.** `Hiding`. At each change the island seals its patterns in a note, under a secret that all its backups have. Each gateway keeps the note in its data folder, and the feed carries it to every island that follows. A gateway hands it back at a start, and another island when it hears of a restore or opens a session with the origin. The island hides what a note names, unless it has published that pattern since. After a restore it sends no list, copy or name of a whole zone until an island that knew the old epoch has opened its session.

**Tests.** `EarlierLifeTest.anOrderToHideOutlivesARestoreFromAnEarlierBackup` and `aRestoredOriginTellsANewIslandNothingUntilItKnowsWhatItHid`, and `HiddenZonesIT.aReplacedFolderKnowsWhatWasHiddenAfterTheBackup`. `HidingTest` covers old, damaged and foreign notes, and format 3. Without the fix the restored island hid nothing, and answered the new island at once.

**Cost.** Format 4 has a new message, command and file. Other islands can see when the patterns change, and about how long they are. An island that is new to a restored origin waits until an earlier one is heard, which raises `hiding-unknown`.
So does one whose own link works while its hub, the origin's only follower, is down. It waits until the hub returns, or until it goes round the hub after six hours. In the one trial of that, no alarm was raised.
`WorldTest.aHubsOldEpochDoesNotReplaceAnswersFromTheNew` set itself up in just that way, and failed. Its world now has one more island that follows the origin, and its steps, times and assertions are unchanged.
An island behind a hub could end the wait itself, by telling the origin what it knows. That needs another message, and was not written.

**What no evidence reaches.** An order is lost if every data folder is gone and it had reached no other island. If it had reached only some, the zone can leave until one of those is heard. Waiting for all would stop every zone for the longest blackout. A backup of format 3 gets the notes once it has entered format 4, but does not wait for them.

**A failed attempt.** The tests passed and the script did not. In a lab whose replicas start current, a subscriber has never written, so its format was unknown and the note waited for its first acknowledgement. The disk was lost before that. Such a subscriber now counts as reading format 4.

**Rejected.**
- A neighbour's last zone list cannot tell a hidden zone from a removed one, so a restore to undo a removal would hide the zone. It also knows no pattern for zones still to come.
- A mark beside the config cannot be written under the packaged service, and is lost with the machine.
- Reading the replaced folder in `restore` would give each machine a different first checkpoint.

**Why that stays.** Take two histories in which Earth is restored, hears Luna, and never hears Mars again. In one it had hidden a zone and only Mars was told. In the other it had hidden nothing. Earth and Luna hold the same bytes in both. So Earth either sends the zone in both, or sends none of its zones in both until an operator dismisses Mars. The second breaks the rules that a silent island delays nobody, and that a restored origin's zones flow again with no order. It would not even end the leak, since an order may have reached no island at all.

**The missing alarm.** `hiding-unknown` was raised only while the origin had a subscriber, though requests for names wait too. It is now raised for as long as the wait lasts. `HidingTest.aRestoredOriginThatHasHeardNobodySaysWhyItSendsNothing` sees no alarm without that.

**Test of what is open.** `simulation.KnownBugsTest.aRestoredOriginSendsNoZoneThatItHidAfterItsBackup` shows `hide-unheard-after-restore`.

## What the independent checks tried

The independent check restored an origin twice from one backup, with its folder lost, a hub, an island behind the hub and another cut off, and nothing leaked. Three rollbacks to a snapshot from before the order leaked nothing either. It found that an earlier note, from an island that had been cut off, hid a zone again that had since been published (`old_note_hides_published_zone`).

Another check judged the change to `aHubsOldEpochDoesNotReplaceAnswersFromTheNew`. The old test failed in its set-up, which needed an answer from an origin that could not know what it had hidden. With the guard against a hub's old epoch taken out, the changed test fails at its last assertion, as it should.

The independent check read the argument, and saw no full fix. It noted that followers which passed notes to each other would narrow the gap, and not close it.
