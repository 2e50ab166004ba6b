# A site missed the names under a suffix that had come back

A lead from reading 0.5.0, with no script or id. A test showed it.

**How it showed.** A suffix came back to headquarters from a site, and its names were merged. Another site held that zone whole, and missed those names while it could not ask the directory.

**Cause.** The list had the suffix's deed, and the site's excerpt did not, so the two seemed to disagree.

**Fix.** With an excerpt, a list that speaks for a suffix also speaks for later deeds below it that its origin holds. The site already takes the list's word on those that other islands hold.

**Test.** `CutsTest.aSiteAnswersUnderASuffixThatCameBackFromOneThatItNeverKnew`.

**Cost.** None.

## What an independent check then tried

An independent check removed a site, merged a name of its suffix at headquarters, and cut another site off. That site answered as headquarters did, and followed the suffix when a new site took it. The check did not confirm that its excerpt lacked the removed site.
