# A preload after a drop keeps nothing

**Fixed.** Script: `preload_after_drop_keeps_nothing`. Found by an independent check of 0.5.0.

**How it showed.** A name was dropped and then preloaded between two contacts. The next contact let it go.

**Cause.** No use took back an operator's drop, and the preload found the name still held.

**Fix.** `Expiry.recall` takes the drop back, for the name and all that it needs, and subscribes again in case the request has left.

**Test.** `WantedNamesTest.aPreloadTakesBackADrop`.

**Cost.** One request entry for each such name.

## What an independent check then tried

An independent check saw the script pass. With the origin paused, it dropped 50 outside names and preloaded 20 of them, and 20 stayed. With the preload first and the drop second, none stayed.
