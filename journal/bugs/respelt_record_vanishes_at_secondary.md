# A record that was respelt vanished at a secondary

Script: `respelt_record_vanishes_at_secondary`. It has no id. Found by the independent check of the clients.

**How it showed.** Three updates added `HTTPS 1 Svc.earth.`, added `HTTPS 1 svc.earth.`, and deleted the first. NSD then denied the record at the gateway's serial. BIND did the same for NSAP-PTR. That breaks X5 and U8.

**Cause.** Ten types keep the case of their names, since signatures cover it. The gateway held the two spellings as two records, and those servers as one, so the deletion took both.

**Fix.** `Admission` refuses a new record that differs from another of its name only in that way. That covers files and updates. A primary's zone is refused while it has such a pair, but a pair that came and went within its IXFR is passed on. One update may still delete one spelling and add the other.

**Test.** `UpdaterTest.aRecordThatDiffersOnlyInTheCaseOfANameIsRefused` and a case of `ZoneFilesTest` failed without it. The script passes.

**Cost.** A file or a primary that has both spellings is refused until one is deleted. Pairs that are already stored stay, and deleting one of them still takes both at such a secondary.

**A way not taken.** Letting the second spelling replace the first, as for PTR. The script's last update would then delete the only record, and a signed set would lose a record that its signature covers.

**Format 6 changed.** The rule runs as a command is applied. The independent check showed that a log of an earlier build of 0.6 that holds such an update loses it on replay. No release has written format 6, and logs of 0.5 are applied by 0.5's own program.

## What an independent check tried

An independent check tried all ten types by HTTP, and HTTPS in a large transaction, a large file and at a BIND primary. Pairs were refused, and respelling in one update worked. It found that a log of an earlier build of format 6 loses a saved update that made a pair, since the rule runs as a command is applied. A primary's pair is refused only while it lasts: its serials are then taken and passed on by IXFR, from which NSD recovered by an AXFR.
