# A stale export stripped a zone's signatures

Script: `stale_export_strips_signatures`. It has no id. Found by the independent check of the last fixes for loads.

**How it showed.** A zone had its DNSKEY before it was signed. An export from that time was loaded after the signing, and deleted every RRSIG and NSEC.

**Cause.** A mend had left all that a signer derives out of the guard, and relied on the key having come with the signing.

**Fix.** They are left out only if the load brings signatures itself.

**Test.** `KeptUpdatesIT.anUnsignedExportThatHasTheKeyDoesNotStripTheSignatures`.

**Cost.** To stop signing a zone, edit a fresh export or give `--force`.

## What an independent check then tried

An independent check ran the script, which passed. The unsigned source of the signed file, with the same copy number and one added host, still stripped the key and every signature without `--force`.
