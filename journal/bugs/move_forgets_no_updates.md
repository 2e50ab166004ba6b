# A zone forgot `--no-updates` in a move

Found by the independent check of moves, with the script `move_forgets_no_updates`.

**How it showed.** The new island took an update, and then refused the zone's next file.

**Cause.** The papers did not have the setting.

**Fix.** As for [the bound](move_forgets_staleness_bound.md). The papers also say whether the files have every update, so the next file needs no base.

**Test.** The same two of `StandingTest`.

**Cost.** None beyond that.

## What an independent check then tried

An independent check moved such a zone there and back, and updates were refused at both islands. Moves to and from a live island at 0.5.0 ended, and kept a hidden zone hidden. The setting was lost in both directions.
