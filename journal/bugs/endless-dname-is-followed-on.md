# A DNAME that points below itself is followed on and on

**Fixed.** Found by an independent check of the fixes for wanted names.

**How it showed.** A preload of a name under it took seven requests, against two with 0.5.0.

**Cause.** Each target had another, and was wished for until the name was too long.

**Fix.** `Need` does not follow such a DNAME.

**Test.** `WantedNamesTest.aDnameThatPointsBelowItselfIsNotFollowedOnAndOn`.

**Cost.** None.

**A wrong guess.** Stopping only `Need.allOf` left eight requests, since a preload's wish also passes on to its target.

## Two DNAMEs

Two that lengthen each other's names were still followed to the longest name, with 122 to 244 requests.

**Fix.** `Need.isEndless` follows the DNAMEs themselves, each to one that redirects all below its target, and stops at a circle that lengthens names. A partial replica knows a DNAME only from a held name, so it looks for the names of earlier rounds.

**Tests.** `WantedNamesTest.dnamesThatLengthenEachOthersNamesAreNotFollowedOnAndOn`, seen to fail without the fix, allows four requests. `aChainThatPassesADnameTwiceAndEndsIsFollowed` shows why stopping at any repeated DNAME would be wrong.

**Cost.** A few more reads of the table for each held name under a DNAME. A host's ticket still follows such a chain for its 32 aliases, as in 0.5.0.

## What an independent check then tried

An independent check saw one request for a name under a DNAME that points below itself. Under two islands' DNAMEs that lengthen each other, one name took 123 requests before they stopped. Version 0.5.0 made one.

An independent check preloaded, on real gateways, a circle of two DNAMEs that lengthens names, one that does not, a plain chain of two, and a chain that passes one twice. Five requests were sent in all, both sound chains answered, and the circle's name answered once it was mended. It found nothing.
