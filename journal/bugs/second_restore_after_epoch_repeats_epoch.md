# Two restores with one `--after-epoch` began one epoch

`second_restore_after_epoch_repeats_epoch`. The independent check of the operator's tools found it.

**How it showed.** Both began the epoch after the given one. The fork was detected, and `rolled-back` stayed at the origin.

**Cause.** The step past the given epoch was always 1.

**Fix.** The step is 1, and 1 more for each second of the backup's age. It is the same on every gateway that is given the same `--epoch`.

**Test.** `FoundingIT.twoRestoresAfterOneEpochBeginTwoEpochs`.

**Cost.** A backup that is a week old puts the epoch ten minutes further ahead. Restoring a newer backup next with the same number can begin an earlier epoch, for which `old-epoch` names the number to give.

**Not covered.** A backup that a fast clock dated in the future has no age, so its step stays 1. A step from the time alone would cover it, but would put the epoch weeks ahead after a clock that was an hour fast.

**An independent check reports:** "I reran its script (exit 0), restored three gateways by separate commands with --after-epoch (one cluster), and restored an older and then a newer backup with one number (old-epoch, as the journal says; the build before the fix gives rolled-back)."
