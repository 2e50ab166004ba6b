# A briefing that was read again revived a link

A lead from reading 0.5.0, with no script. A test showed it.

**How it showed.** After a new life, a site had a link that a later plan had ended.

**Cause.** A briefing of single topics did not say which plan its links belonged to.

**Fix.** It now gives the plan's version, and a site with a later plan takes no link that this left out.

**Test.** `FleetOrdersTest.aBriefingThatIsReadAgainRevivesNoLink`, which fails without the fix.

## What an independent check then tried

An independent check read the change. Briefings worked in both directions between this version and 0.5.0. It did not have an old briefing read again on real processes.
