# The source of a re-signed export breaks the signatures

Script: `checks/mended/source_of_resigned_export_breaks_signatures.py`. It has no id. Found by the independent check of [a mend that missed it](unsigned-source-strips-signatures.md).

**How it shows.** A signed zone's export is edited, signed and loaded. Its source, with the old signatures and a higher serial, is then taken without `--force`.

**Cause.** `LaterLoads` took any added signature for a signer's work.

**Fix.** A load is refused if it brings back a signature of the SOA that was replaced since its export. Such a signature is of an older serial. Guarding the SOA's present signature instead would refuse every second signing of one source, so that was not tried.

**Test.** `KeptUpdatesIT.theSourceOfAResignedExportDoesNotBringBackItsSignatures`.

**Cost.** None for a file that is signed again. Signatures are still not verified, so the guard reaches back only as far as the zone's history.

## What an independent check then tried

An independent check signed one source twice, repeated a load, signed the output again, changed to NSEC3 and added a key. Each load was taken, and the final zone verified. Only the source itself was refused.
