# A hub forgot a preloaded name that changed while its zone was whole

Script: `hub_forgets_preloaded_name`. Found by the independent record of mixed versions and hubs.

**How it showed.** The name changed while the hub held the zone whole for an island behind it. Once the zone was partial again, nobody asked for the name, and it missed in the next blackout.

**Cause.** `EarlyReplies.passOver` removed the name from the list of held names when it ended the subscription.

**Fix.** From format 4 the name stays listed. Since no reply will then drop it, `names drop` and expiry remove a listed name at once if no partial replica has it.

**Test.** `WholeForOthersTest.aNameThatChangedMeanwhileIsStillHeld`.

**Cost.** Such a name counts towards the limit of held names until it expires.

**An independent check reports:** "I changed held names while their zone was whole, then unsubscribed in a blackout and dropped some; they were kept, followed the origin again, and went when dropped after the turn."

**Also seen by that check.** `names drop` drops nothing while the zone is whole, as before.
