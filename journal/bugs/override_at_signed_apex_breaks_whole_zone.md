# An override at a signed apex broke the whole zone

Script: `override_at_signed_apex_breaks_whole_zone`. Found by an independent check of version 0.5.0.

**How it showed.** Unbound gave SERVFAIL for every name of the zone.

**Cause.** The override denied the zone's DNSKEY set. One at a cut denied its DS set likewise.

**Fix.** `Overrides.leavesToZone` leaves DNSKEY at an apex to the zone, unless the override has its own. So it does with DS at an apex, at a cut, and at any other name that the zone is known to have, since a validator asks for each on its way down.

**Test.** `OverridesTest.theSetsThatLinkZonesAreLeftToThem`, seen to fail without the fix.

**Cost.** Those two types can miss at an overridden apex that is not held.

**What is left.** A name that exists only because an override lies below it has no proof of that, since a gateway signs nothing.

The independent check of the clients found the same at an unsigned child of a signed zone, as `override_at_unsigned_apex_breaks_whole_zone`. The rule for DS covers it.

## What an independent check then tried

An independent check ran the scripts for the signed and the unsigned apex, which passed. An override's own DS record at a cut was not served.

That is no fault of this mend: `override set` refuses a DS record, as it does in 0.5.0, so there was none to serve. `OverridesTest.anOverrideCannotHaveADsRecord` shows the refusal.

## What an independent check then tried

An independent check confirmed that `override set` refuses a DS record. The script for the unsigned apex passed.
