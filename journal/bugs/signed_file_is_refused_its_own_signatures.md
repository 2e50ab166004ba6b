# A file that was signed afresh was refused

Script: `signed_file_is_refused_its_own_signatures`. Found by the independent check of the fixes for loads.

**How it showed.** One export was signed for each load. Once it dropped a host or took a new NSEC3 salt, every load was refused. 0.5.0 took it.

**Cause.** [The guard for later loads](stale_export_deletes_later_loads_without_updates.md) counted the signer's records as gained, and a fresh signing keeps none of them.

**Fix.** `LaterLoads` leaves out RRSIG, NSEC, NSEC3, NSEC3PARAM, CDS and CDNSKEY. DNSKEY still counts, or an export from before the signing could leave the zone unsigned. A rollover passes, since it keeps or replaces the newest key.

**Test.** `KeptUpdatesIT.anExportIsSignedAfreshAndRollsItsKeysButDoesNotLoseThem`.

**Cost.** A stale export may delete a later CDS or CDNSKEY. Calling off a rollover needs a fresh export if the new key was the file's only addition.
