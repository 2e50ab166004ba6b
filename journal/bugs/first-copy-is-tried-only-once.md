# One failure to make a first copy was final

Found by reading. A zone's new island makes its first version by undoing the history. If that failed once, as when the gateway lost the lead for a moment, it never tried again, and followers got a later copy.

**Fix.** It tries again after ten seconds, and makes no other copy of that zone meanwhile. Only a history that does not lead back to the first digest is final, and [the guard](../guard-against-skips.md) then stops the followers.

**Test.** `FirstCopyTest.norDoesALeadThatIsLostAndWonAgainMeanwhile`.
