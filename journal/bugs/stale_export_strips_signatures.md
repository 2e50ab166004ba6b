# A stale export strips a zone's signatures

Script: `checks/known/stale_export_strips_signatures.py`. **Open.** Found by the independent check of the last mends. It has no id in `KNOWN-BUGS.md`.

**How it shows.** A zone publishes its DNSKEY before it is signed. An export from that time is later loaded with a higher serial, and deletes every RRSIG and NSEC, as in 0.5.0.

**Cause.** `LaterLoads` leaves the signer's records out, and relies on the key having come with them.

**To try.** Refuse a load that leaves no RRSIG, if the zone has gained some since the export.
