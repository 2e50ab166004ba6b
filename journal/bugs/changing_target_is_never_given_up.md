# A failing target that kept changing was never given up

Script: `changing_target_is_never_given_up`. It has no id. Found by the independent check of the mends for outside names. [An earlier mend](failing_address_ends_working_alias.md) exposed it.

**How it showed.** An alias moved to a name whose A failed and whose AAAA kept changing. It stayed at its old target for good, marked stale.

**Cause.** Each change was stored by two commands. The first ended the name's run of failures, and the second began a new one.

**Fix.** One command, `ResolvedInPart`, stores the verdict and keeps the run. A first answer that had expired is stored by it too.

**Test.** `OutsideTest.aFailingSuccessorIsGivenUpThoughItsOtherRecordsKeepChanging`, for a new and a held target. Both cases were seen to fail without the fix.

**Cost.** None. It saves a log entry for each such change.

## What an independent check then tried

An independent check ran the script, and hosts got the new target after 25 s. By reading, the new command depends only on replicated state. It tried no other input.
