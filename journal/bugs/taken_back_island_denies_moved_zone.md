# An island that was taken back denied a zone that had moved

Script: `taken_back_island_denies_moved_zone`. Found by the check of the operator's tools.

**How it showed.** Tharsis was restored from before a move and before the authority's key rotation, and was taken back by the guide. It answered NXDOMAIN from the zone above for good, and called itself healthy.

**Cause.** Taking back gave it the present keys and nothing else. The statement of the move was signed with a key that had been retired since, so it was rejected. The next good statement cleared the alarm.

**Fix.** From format 4, `party add --replace-keys --local` also takes each entry, removal and plan that has a later version in the export. Removals and the plan were lost in the same way.
An export of some parties carries every party's version, so only one with a plan can show a removal. `directory-rejected` now lasts until the rejected subject has caught up.

We thought of having the authority sign its statements again. But a restored authority would then restate an old directory, and it cannot learn its own later orders that way. It now takes a neighbour's export.

The script still failed after that, and so did its control on 0.3.0: the name was answered, and five seconds later pending. A reply had brought it, and the full copy that followed was withheld until the next heartbeat.
A copy is now shown at once if it replaces names that have come since the restore, and is no older than they are (`MissesTest.aNameThatIsShownAfterARestoreStaysWhenItsZoneTurnsWhole`).

**Test.** `OrdersTest.anIslandThatIsTakenBackTakesAllThatIsNewerInTheExport` and `theAlarmLastsUntilWhatWasRejectedIsKnown`. Without the fix the island keeps its old entries and plan, and the alarm goes.

**Cost.** After a forged statement the alarm stays until a `--local` order, a restart, or a later statement on that subject.

## What the independent checks tried

The independent check took an island back after a new plan and a party's removal, and the directories were then equal. When that party was added again, the island lacked its contacts for good, which did not happen on 0.3 (`taken_back_island_keeps_another_plan`). The order was also refused whole if a party had since been added again under another number.
