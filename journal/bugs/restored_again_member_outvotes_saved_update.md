# A member that was restored again outvoted a saved update

Script: `restored_again_member_outvotes_saved_update`. Found by the independent check of the operator's tools.

**How it showed.** B and C were restored and acknowledged an update before A had run. B lost its disk and was given the same `restore --epoch`. A and B served without the update.

**Cause, fix and cost.** Those of [a member that was formed again](formed_again_member_outvotes_saved_update.md): `restore` notes its epoch beside the config too.

**Test.** `FoundingIT.aMemberThatLostItsFolderIsNotRestoredAgain`. Without the fix the last `restore` succeeds.
