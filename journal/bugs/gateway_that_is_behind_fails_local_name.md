# A gateway that was behind failed a local name (M1)

An independent check found it, with `gateway_that_is_behind_fails_local_name`. After a miss of `debian.org`, a gateway that passed lookups to a peer failed `debian.org.mirror.earth`, which had records of its own.

**Cause.** The peer's reply did not say whether it was a wildcard's, so `Forwarding` withheld any reply.

**Fix.** The passed query says that it follows a failure, and the peer withholds only a wildcard's answer.

**Cost.** One read of the guard's table for each label of a passed query.

**Test.** `SearchListsTest.soItDoesIfTheNodeFallsBehindBetweenTheTwo`.
