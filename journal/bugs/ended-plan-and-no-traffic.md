# A party that falls back to an ended plan may never be sent the next

**Open.** Left by the fix of `wiped_relay_with_old_plan_stays_mute`.

**How it shows.** An island is restored to a plan that has ended. It has no contact in which to ask, and its neighbour, which sends it nothing, never finds it silent. The same holds behind a one-way link.

**No fix was tried.** Neighbours would have to probe each other in every contact, even with nothing to say, and repeat the whole log over each one-way link. `plan replace --local` at that party ends it.

[An invitation](wiped_relay_gets_large_plan_slowly.md) does not help, as it goes only to a neighbour that has been found silent. The party could speak first, but it would then send outside any contact that it knows of, and a retired party would do so for good.

**Test.** `KnownLinkBugsTest.anIslandThatFallsBackToAnEndedPlanLearnsTheNextThoughNothingIsSentToIt`. `soDoesOneThatIsSentUpdatesOverAOneWayLink` shows the other case, as `ended-plan-over-one-way-links`. In a ring of one-way links, the island is sent an update and still has its old plan ten hours later.
