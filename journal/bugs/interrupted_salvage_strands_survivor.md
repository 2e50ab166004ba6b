# An interrupted salvage stranded the survivor

Script: `interrupted_salvage_strands_survivor`. Found by the check of the operator's tools.

**How it showed.** `salvage` was killed near its end. The island's only copy then had a checkpoint and no log, which no command would take.

**Cause.** `DataFolder.begin` moved the old contents aside and put the new ones in place one by one, and nothing finished or undid that. `form`, `restore` and a refill went through the same lines, so an interrupted `form` left a folder that it refused to form and that could not start.

**Fix.** `Replacement` builds the checkpoint, the log and the stamp in scratch, and renames them to `next/` in one step. Moving them into place can be repeated, and every start and command does that first.
`form` writes the settings last. A first founding that lacks them and has never run is taken back, so `form` can be repeated. If only the output was lost, its refusal gives the epoch.

**Tests.** `ReplacementTest.aSalvageThatIsInterruptedAtAnyStepIsWholeOrAbsent` and `aFoundingThatIsInterruptedAtAnyStepCanBeRepeated` stop before each sync in turn. Both fail if an interrupted replacement is not finished. `FoundingIT.onlyAFormingThatDidNotFinishIsRepeated` covers the command.

**Cost.** A few more syncs for each replacement.

## What the independent checks tried

The independent check killed 20 runs of `restore --replace` and 24 of `form` at varied moments, on two of three gateways. Each folder could then be restored again or was already whole, and the island started. It did not kill `salvage` itself.
