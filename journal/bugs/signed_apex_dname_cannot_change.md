# A zone with NSEC3 could not change the DNAME at its apex

Script: `signed_apex_dname_cannot_change`. Found by the independent check of the fixes to updates. It came with [the check of a DNAME at the apex](large_transaction_refused_for_dname.md), and was never released.

**How it showed.** `zone load` of a newly signed zone that has only a DNAME was refused for names below it. The only such name was the apex's NSEC3 record.

**Cause.** The new check went by the zone's size, which counts that name. The case had been seen for `ZoneBuilder`, and missed for updates.

**Fix.** A zone whose apex has an NSEC3PARAM may have one more name. New names meet the same count, so the salt may change too.

**Test.** `LargeVerdictTest.theApexsOwnNsec3MayLieBelowItsDname`, which was refused before.

**Cost.** It is only a count: a zone with an NSEC3PARAM and no NSEC3 record may have one ordinary name below the DNAME.

## What the independent checks tried

The independent check ran the script again, which passed, and confirmed the stated cost: one ordinary name was taken below the DNAME, which 0.3.0 refused, and lookups still followed the DNAME. A load with two NSEC3 chains, or with a chain before its NSEC3PARAM, was refused, as on 0.3.0.

## The one ordinary name (KO30)

A name that the transaction itself leaves below the DNAME must now have an NSEC3 record. `LargeVerdictTest.anOrdinaryNameMayNotTakeThatNsec3sPlace` failed without that.
One that was there before the DNAME, or came in an earlier piece, was at first still only counted, since a draft could not list its names. It now can, and is asked to only when two names would be left, so the walk is short. `norMayOneThatWasThereBeforeTheDname` shows it.

## What an independent check then tried

An independent check added a signed zone with a DNAME at its apex, and loaded a new target and salt. That was taken. A file with an ordinary name in place of the NSEC3 was refused as it was read, so the trial did not reach the new rule for transactions.

## What an independent check then tried

An independent check added an apex DNAME to zones with an NSEC3PARAM and one other name. It was refused over an ordinary name, a deep name and a wildcard, and taken over an NSEC3's owner or no name. An ordinary name was then refused below it, and the results were the same after a kill.
