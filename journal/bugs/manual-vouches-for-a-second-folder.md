# The manual let an operator vouch for a second folder

Found by the independent check of the last mends before 072ddfd9. It has no id. Its script, `manual_vouches_second_folder_for_late_gateway.py`, was not kept.

**How it showed.** The deployment guide said to vouch at each gateway that raises `first-start`, in order to begin with a late gateway. One of those had been formed again, and the only other holder of a saved update was away. The update was lost.

**Cause.** The sentence was written for [the late member](late_member_is_no_spare.md), and put its condition on the late gateway, not on the one that is vouched for. The alarm's own text was right.

**Fix.** The guide now gives the alarm's two cases, and names the one that loses updates. No code changed, so it has no test of its own. `OneFolderTest.aMemberThatIsFormedAgainMakesNoMajorityWithOneThatNeverRan` shows that such a gateway waits without the word.

## What an independent check then tried

An independent check read the guide against the alarm, and ran nothing. They agree, but the guide's warning names only a gateway that was formed again, though restored ones raise the alarm too.

The warning now names both.
