# `adopt` without a terminal discarded updates

Script: `adopt_without_terminal_discards` (K7). Found by trying the list of known limits.

**How it showed.** A script ran `adopt earth`. The command printed what would be lost, adopted, and exited with 0. Three acknowledged updates were gone.

**Cause.** It asked only at a terminal, and took the lack of one for a yes.

**Fix.** Without a terminal it is refused, unless the forecast lists no zone or `--accept-loss` is given. This rests on the [mended forecast](adopt_says_nothing_is_lost.md). The HTTP call is unchanged.

**Test.** `RestoreIT` now runs the plain command first, and requires the refusal and that the update is still served. Before the fix, that same command was how the test adopted.

**Cost.** Scripts that mean to accept a loss need the option. Four integration tests were given it. A partial replica always counts as one that may lose changes.

## What the independent checks tried

The independent check ran `adopt` without a terminal at a hub and behind it. It exited with 1 where changes would be lost, and went ahead with `--accept-loss` or where nothing would be lost.
