# Kept names of a signed zone lose their keys

**Fixed.** Script: `kept_signed_names_lose_their_keys`. Found by an independent check of 0.5.0.

**How it showed.** After `unsubscribe` in a blackout, a validator rejected the names that were kept.

**Cause.** The apex was not kept with them.

**Fix.** A zone that turns partial keeps every `Need` of its names, and `ProofNames` are among those.

**Test.** `WantedNamesTest.aSignedZoneThatTurnsPartialKeepsItsApex`.

**Cost.** A few names a zone.

## What an independent check then tried

An independent check ran the script, and all three answers validated. A name that was preloaded just after `unsubscribe`, in the same outage, came with its keys. So did one of an unsigned child, behind a hub.
