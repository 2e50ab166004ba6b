# The advice on salvage chose a folder of an earlier epoch

Script: `highest_term_picks_folder_of_earlier_epoch`. It has no id. Found by the independent check of [the mend that ranks by term](skip-runbook-takes-a-lagging-gateway.md), which had caused it.

**How it showed.** An island was salvaged, and took 20 updates. When it needed a second salvage, a machine from before the first had been repaired. Its folder showed term 5, and the live one term 2. Following the advice lost all 20. That breaks B13.

**Cause.** Terms begin again at 1 in each epoch, and the preview showed no epoch.

**Fix.** The preview shows the epoch (`held_epoch` in JSON), and the advice ranks by that first.

**Test.** `FoundingIT.aPreviewOfASalvageRanksFoldersByTheirEpochFirst` failed without it. The script passes.

**Cost.** None.

## A salvage that was abandoned

The independent check then showed the opposite fault (`highest_epoch_picks_abandoned_salvage`). A folder was salvaged but never started, as the majority came back. It had the highest epoch, and taking it lost 20 saved updates.
The preview now says when a folder has never run, and to pass it over. `CeilingsIT.soItDoesAtARestoredIslandWhoseSerialsMayLeapUnasked` checks that. If both sides did run, no number can rank them, and the operator must know which one hosts used.

## What an independent check tried

An independent check reran the script, which passes. It found that a folder that was salvaged but never started, since the majority came back, now ranks first, and that taking it lost 20 of 20 saved updates.
