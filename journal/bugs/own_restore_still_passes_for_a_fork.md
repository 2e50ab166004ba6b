# An island's own restore still passes for a fork

**Fixed.** Script: `own_restore_still_passes_for_a_fork`. Found by an independent check of the fixes for wanted names.

**How it showed.** KC2, after [its first fix](restored-names-pass-for-a-fork.md): a real restore raised a false `forked-history`.

**Cause.** `Restoration` restarted the streams before the mark was stored. The first test made those calls itself, in the other order.

**Fix.** The partial replicas hear of the restore first. The new test goes through `Restoration`.

**Test.** `RestorationTest.anOriginIsNotSuspectedOfTheRestartThatOurRestoreCauses`.

**Cost.** None.

## What an independent check then tried

An independent check ran the script on real processes. The origin's names were answered, with no `forked-history`.
