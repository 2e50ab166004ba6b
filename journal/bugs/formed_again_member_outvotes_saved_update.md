# A member that was formed again outvoted a saved update

Script: `formed_again_member_outvotes_saved_update`. Found by the check of other checks' suspicions.

**How it showed.** B and C acknowledged an update before A had ever run. B lost its disk and was given the same `form --epoch` again. A and B then served without the update, and used its serial twice.

**Cause.** Every founding with one epoch gives the same trusted folder. Only a peer that had heard B could object. `restore --epoch` had the same mistake.

**Fix.** Both commands note the epoch beside the config, and refuse it a second time unless the folder has never been used. They also refuse an epoch that is over six hours old, which covers a machine that was lost with its config. The message says to start the node empty. An island of one is left as it was.

**Test.** `FoundingIT.aMemberThatLostItsFolderIsNotFormedAgain`. Without the fix the second `form` succeeds.

**Cost.** An island's gateways must be formed or restored within six hours of the first. A member whose unused folder was deleted needs a refill, or a new epoch for all.

**What no evidence reaches.** A machine that is lost whole and formed again within six hours, while the only peer that has heard it is down. Two new folders and a silent third member are exactly what a first start looks like, and that must work. If the config's folder cannot be written, only the age is checked.

**Ways not taken.** Having the first election wait for every member would close this, but an island could then not begin while one machine is missing.

## What the independent checks tried

The independent check saw a second `form --epoch` refused, and the update kept. It found that one plain `form` in between replaced the note, after which the old epoch was accepted and the update outvoted (`stray_form_wipes_note_of_epoch`).
