# A load raised a signed file's serial, and broke its signature

Script: `signed_load_with_same_serial_breaks_signature`. Found by the independent check of connectors and orders.

**How it showed.** `dnssec-signzone` keeps the serial by default. `zone load` took such a file at the next serial, so the SOA's signature no longer verified. The same held for a first signing, and for an older file with `--force`.

**Cause.** The load raised the serial itself, so the check of signatures took it for the signer's newer one.

**Fix.** `zone load` refuses a signed file whose SOA it would have to change, and names the serial to pass. `--dry-run` still shows the difference.

**Test.** `ZonesIT.aSignedZoneIsNeverGivenAnotherSerial`.

**Cost.** The signer must raise the serial, as with `dnssec-signzone -N increment`.

**An independent check of the fix reports:** "A new signing and a first signing at the same serial were refused, and one with a raised serial was loaded."
