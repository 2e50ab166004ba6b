# A large transaction skipped the check of signatures

Script: `large_update_breaks_signed_zone`. Found by the check of clients and access.

**How it showed.** `zone load` took a signed file with 3,000 changed hosts and their old signatures. With 100 hosts it refused.

**Cause.** Pieces were never checked, and the last step assumed that some piece had brought the SOA's new signature.

**Fix.** A piece cannot be judged alone, since a later one may make the zone signed or unsigned. So each piece notes in the store (`Doubts`) the first set that
kept an old signature, and whether the SOA's signatures are all new. The last step gives both to the check that a small transaction meets.
This changes a command's result, so it holds from format 4. An upload that is under way at the upgrade starts over, as its earlier pieces left no notes.

**Tests.** `LargeVerdictTest` gives 6,000 random transactions to one island whole and to another in parts, in a random order, and compares verdicts and zones.
It also has this case at full size in formats 3 and 4, a restart, and an upgrade in mid-upload. With the notes turned off, all of its tests failed.

**Cost.** A piece with signed names is sorted once more. An island with a gateway of 0.3 keeps the bug until that is upgraded.

## What the independent checks tried

The independent check gave 2,271 random transactions with signatures, SOAs, CNAMEs and DNAMEs to a running gateway, once small and once padded into pieces. Both forms were always taken or refused alike, and left equal zones. In 61 cases both were refused, but the small one with 403 and the large one with 400.
