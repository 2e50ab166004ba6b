# A wildcard answered for a zone whose first copy was awaited (M8)

A reading of the limits found it, and `wildcard_answers_for_awaited_followed_zone` showed it. While a new zone's primary was out of reach, its names got the address of a wildcard in the zone above.

**Cause.** A caveat stopped only NXDOMAIN.

**Fix.** It also stops a wildcard that lies above it. A partial replica knows such an answer by the origin's mark.

**Cost.** After a mistyped `primary add`, a wildcard's names there miss until `primary remove`. Two tests and one script had demanded the wildcard's answer, and now demand the miss.

**Tests.** `CaveatsTest.soDoesOneThatAWildcardAboveTheCaveatStandsFor`, and `FollowedMoveTest.namesThatAWildcardAboveAnswersMissUntilThen`.
