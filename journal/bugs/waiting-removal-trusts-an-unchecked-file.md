# A waiting removal dropped the only copy for a file that nobody had checked

It was a known issue of 0.7. An island that is formed from an export takes any file until its papers come. If its suffix was opened first, a `zone remove` that waited at the old island took that listing for the zone's successor.

**Fix.** The removal goes on waiting while the holder's list shows that it began without papers, at another version. The papers then refuse that file. It cost nothing.

**Test.** `LatePapersTest.aRemovalThatWaitsKeepsItsCopyWhileAnotherFileIsUnchecked`.
