# A preload does not protect a name that was used before

**Fixed.** Script: `preload_does_not_protect_used_name`. Found by the independent check of the readers.

**How it showed.** A full resolver pushed out a preloaded name, since a host had asked for it first.

**Cause.** The resolver heard of a preload only if the name missed.

**Fix.** A preload of a held outside name ranks it anew, by a subscription with the turn of an order. An origin at 0.5.0 takes that for a use.

**Test.** `OutsideTest.aNameThatIsPreloadedAfterItsFirstUseIsNotPushedOut`.

**Cost.** One request entry for each held outside name, at each preload.

## What an independent check then tried

An independent check saw the script pass. A preload of 300 names at a resolver with room for 100 asked for each once, and for nothing afterwards.
