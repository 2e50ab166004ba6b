# A dead client's change undid one of the next 2 s (L1)

Found while [leases](../delayed-changes.md#leases-in-the-log) were designed, and listed as a known issue.

**How it showed.** A client was killed, and the network delayed its call. Another change of the same name was acknowledged, and the call then arrived while its stamp still held.

**Cause.** A stamp that held was taken to show that its client still waited. A client that dies cannot wait it out.

**Failed attempt.** Refusing every call whose names had changed since its stamp starved clients that share a name.

**Fix.** Such a call now waits, and is not refused. It goes on once a stamp that was issued after it had been read comes back, which only a live client can send. An order, and a batch of over 1,000 names, are judged so by their zones. No clock of another gateway enters, so a just-started one with a slow clock is covered too. If the call is then held past its lease on the way into the log, any change of its names refuses it.

**Cost.** Each stamped call or batch takes one more barrier in the log. One in a busy place waits for two renewals, so the command now renews every 0.1 s, not 0.4. A client that sends a stamp and never renews it gets 409 there.

**What is left.** A client that dies after its call has passed this test, and whose change is overtaken in the under 2 s before it reaches the log. That takes a stalled gateway, and no delay in the network. The log cannot tell it from a live client's. `LastChangesTest.oneWhoseClientDiedAfterItsGatewaysLastLookUndoesNothing` is expected to fail.

**Test.** `StampsTest.norOneThatArrivesWhileItsStampHolds`, `butOneOfOtherNamesNeedsNoRenewal` and `clientsThatChangeOneNameAtOnceAllSucceed`.
