# An island that was taken back kept another plan

Script: `taken_back_island_keeps_another_plan`. Found by the independent check of [the fix for taking an island back](taken_back_island_denies_moved_zone.md), which caused it.

**How it showed.** Luna was removed, Tharsis was taken back, and Luna was added again. Earth then had Luna's contacts and Tharsis lacked them, though both had the same version of the plan.

**Cause.** An export leaves out the contacts of absent parties, but carries the plan's version. Tharsis stored that shorter plan under the version, and so passed over the real statement.
The same check found that the order was refused whole if a party had come back with another number.

**Fix.** What is taken from an export is marked, and a well-signed statement of the same version replaces it. We did not allow that for every subject, since it would undo a `--local` order at an island that was formed from an export.
A party whose number or kind has changed is removed first. If the plan's statement is also signed with a retired key, the shorter plan stays until the next `plan replace`.

**Test.** `OrdersTest.theStatedPlanReplacesTheShorterOneOfAnExport` and `anExportBringsAPartyThatCameBackWithAnotherNumber`. Without the fix the plans differ, and the order is refused.

**Cost.** One small row for each subject that an export has changed.

## What the independent checks tried

The independent check ran the script again, which passed. It found that an island which is formed from such an export still kept the shorter plan, as on 0.3.0 (`formed_island_keeps_another_plan`).
