# A second move let a hidden zone's updates out

Found by the independent check of the mends for moves, with the script `checks/mended/second_move_lets_hidden_tail_out.py`. The mend of `tail-outlives-hide` had missed it.

**How it showed.** A zone moved, was hidden, and was then given to an island out of reach. Its first origin sent its last updates to a subscriber that came back.

**Cause.** `Partings` judged by the present holder's list alone, and took no list for consent.

**Fix.** The tail stores that its zone was withdrawn. Only a list that shows the zone clears that.

**Test.** `PartingTest.norOnceTheHiddenZoneMovesOnToAnIslandOutOfReach`. `butTheTailGoesOnceThatIslandPublishesIt` guards the other side.

**Cost.** A subscriber skips serials if it asks before the first origin has heard of a later `publish`. Each change of another island's feed looks at every tail.

## What an independent check then tried

An independent check saw the script pass. Nothing leaked when the hidden zone moved back to its first origin, which restarted and gave it to an island out of reach. When the new island deleted the private name and published the zone again, the old origin sent that name to the subscriber's files, though no lookup or `history` showed it afterwards. That does not happen with 0.5.0, or without the move: see `publish_after_move_sends_deleted_name`.
