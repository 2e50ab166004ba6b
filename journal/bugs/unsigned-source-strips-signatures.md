# The unsigned source of a signed file stripped the signatures

It has no script and no id. Found by the independent check of [an earlier mend](stale_export_strips_signatures.md).

**How it showed.** An export gained a host, was signed, and was loaded. Loading the unsigned source by mistake deleted every signature, without `--force`.

**Cause.** Both files have one base and one copy number, and the source kept the host that the signed file had added. So it passed for the next edit of that file.

**Fix.** In `LaterLoads`, a file that brings no signatures never continues one that brought some.

**Test.** `KeptUpdatesIT.theUnsignedSourceOfASignedFileDoesNotStripTheSignatures`, seen to fail without the fix.

**Cost.** To stop signing a zone, edit a fresh export or give `--force`.

## What an independent check then tried

An independent check used BIND's signer. The unsigned source was refused, while signing again, a change to NSEC3 and unsigning by a fresh export all worked. A source that still has its export's old signatures is taken if its edit only deleted a host, and the zone then fails `dnssec-verify`: `source_of_resigned_export_breaks_signatures`.
