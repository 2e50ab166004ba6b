# `adopt` failed at a gateway of 0.5.0

It has no script. Found by the independent check of the fixes of restores.

**How it showed.** It gave "unknown parameter 'listed'". An operator meets that between installing and restarting, or from another machine: 0.5.0 sends no header that would hand the command over.

**Cause.** The command sent an empty `listed` where the gateway had given none.

**Fix.** It sends only what it was given.

**Test.** `AdoptCommandTest`.

**Cost.** None.

## What an independent check then tried

An independent check gave the new `adopt` at a real gateway of 0.5.0, whose upgraded headquarters had been restored. It refused without `--accept-loss`, adopted with it, and the new serial arrived.
