# A zone's first signing may leave a set unsigned

Script: `first_signing_takes_unsigned_set`. Found by the independent check of the fixes for repeated and abandoned requests.

**How it showed.** A host was appended to a signed file. `zone add` took it, and so did `zone load` of a zone that was not yet signed. The set was served with no signature.

**Cause.** `Signatures.check` passes over a first signing, and `zone add` has no such test.

**Fix.** None has been tried yet; the manual now states the limit. It needs a walk of the whole zone, where the present test reads only the edits.

**Test.** `checks/known/first_signing_takes_unsigned_set.py`, which is expected to fail.
