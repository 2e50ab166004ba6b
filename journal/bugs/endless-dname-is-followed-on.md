# A DNAME that points below itself is followed on and on

**Fixed.** Found by an independent check of the fixes for wanted names.

**How it showed.** A preload of a name under it took seven requests, against two with 0.5.0.

**Cause.** Each target had another, and was wished for until the name was too long.

**Fix.** `Need` does not follow such a DNAME.

**Test.** `WantedNamesTest.aDnameThatPointsBelowItselfIsNotFollowedOnAndOn`.

**Cost.** None.

**A wrong guess.** Stopping only `Need.allOf` left eight requests, since a preload's wish also passes on to its target.

**Left.** By reading, two DNAMEs that lengthen each other's names are still followed to the longest name.

## What an independent check then tried

An independent check saw one request for a name under a DNAME that points below itself. Under two islands' DNAMEs that lengthen each other, one name took 123 requests before they stopped. Version 0.5.0 made one.
