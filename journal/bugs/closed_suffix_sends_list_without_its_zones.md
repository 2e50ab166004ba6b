# A suffix that a report closed lost its zones at the neighbour

It has no script. Found by the independent check of the fixes of leaks and rights.

**How it showed.** A neighbour reported 1,100 hidden zones, so the restored origin closed their suffix. After `resume` its list left without the suffix's zones, and `adopt` offered to remove the published ones.

**Cause.** `resume` ended the origin's silence whatever was closed.

**Fix.** The list waits until each suffix that a report closed has been opened.

**Test.** `LostHidesTest.theSuffixIsClosedIfNoMorePatternsFit`.

**Cost.** The feed of the island's other suffixes waits too.

## What an independent check then tried

An independent check had a report close one of two suffixes. No list left, and after a restart and `publish --suffix` the adoption lost nothing. Neither the alarm nor `resume` said that the other suffix waited too (`closed_suffix_holds_other_suffixes`).
