# A dead client's change undid one of the next 2 s (L1)

Found while [leases](../delayed-changes.md#leases-in-the-log) were designed, and listed as a known issue.

**How it showed.** A client was killed, and the network delayed its call. Another change of the same name was acknowledged, and the call then arrived while its stamp still held.

**Cause.** A stamp that held was taken to show that its client still waited. A client that dies cannot wait it out.

**Failed attempt.** Refusing every call whose names had changed since its stamp starved clients that share a name.

**Fix.** Such a call now waits, and is not refused. It goes on once a stamp that was issued after it had been read comes back, which only a live client can send. An order, and a batch of over 1,000 names, are judged so by their zones. No clock of another gateway enters, so a just-started one with a slow clock is covered too. If the call is then held past its lease on the way into the log, any change of its names refuses it.

**Cost.** Each stamped call or batch takes one more barrier in the log. One in a busy place waits for two renewals, so the command now renews every 0.1 s, not 0.4. A client that sends a stamp and never renews it gets 409 there.

**The last look.** A client could still die after its call had passed that test, and be overtaken on the way into the log. So the log now makes the test itself, on [a first try](../delayed-changes.md#first-tries), and the barrier has gone.

**What is left.** A second try, and an order, still have up to 2 s of grace. To be undone, a change must come after the client's death, while the gateway stalls. For an update, another must also have changed the same name just before.
No rule can end that. The log cannot ask a client whether it lives, so it must either take some change that follows another, or refuse every change of a name that changes once in a round trip. `LastChangesTest.norDoesItsSecondTry` is expected to fail.

**Test.** `StampsTest.norOneThatArrivesWhileItsStampHolds`, `butOneOfOtherNamesNeedsNoRenewal` and `clientsThatChangeOneNameAtOnceAllSucceed`. Also `norOneThatIsHeldBrieflyOnItsWayIntoTheLog`, `LastChangesTest.oneWhoseClientDiedAfterItsGatewaysLastLookUndoesNothing`, and the story `GivingUp`.
