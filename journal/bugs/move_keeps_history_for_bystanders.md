# A move kept history for islands that never subscribed

Script: `move_keeps_history_for_bystanders`, in `checks/mended`. It has no id. Found by the independent check of [the mend for islands behind a hub](move_skips_serials_behind_hub.md), which caused it.

**How it showed.** Both origins kept history until `dismiss` for an island behind a hub that was switched off or ran 0.5.0. The papers also dropped all followers past 4 MiB.

**Cause.** That mend counted every island behind the hub, and these never said that they needed nothing. The papers named each once for each zone.

**Fix.** One `Unreported` mark stands for them. A hub notes whom it was serving when a zone leaves the list, and names them when an origin asks. The papers name each follower once, and give it a bit in each zone.

The hub's present subscribers would not do: an island that has heard of the move no longer wants the zone from that feed, though it may still lack the tail.

**Test.** `PartingTest.nothingStaysForAnAbsentIslandThatItsHubNeverServed`, `aHubsAnswerDoesNotUndoADismissal` and `papersHaveRoomForAThousandFollowersOfEachOfManyZones`.

**Cost.** One more question and answer for each hub, and a small row there for each zone that has left. A hub that was ever restored names every island behind it. One that runs 0.5 does not answer, and is dismissed with its mark.

## What an independent check then tried

An independent check read the marks and the hubs' answers, and ran the script, with one bystander at 0.5.0 and one switched off. The subscriber got every serial, and nothing was kept after four hours. It ran no case of its own.
