# After a restore, a signed zone refused the load that its runbook and alarm ask for

Script: `signed_zone_refuses_the_load_that_its_restore_asks_for`. Found by the independent check of the operator's tools. Version 0.3.0 takes the load; [the guard of loads](load_of_edited_file_deletes_updates.md) caused this.

**Promise.** H3 (an alarm gives its remedy) and O2. The runbook's "Serials", the restore's own refusal and `awaits-signer` all say to `zone load` the zone signed with a higher serial.

**How it showed.** That load is refused with 409, so the zone's names go on missing. The refusal first advises an export at the same serial,
which a signed zone does not take once it is edited. `--force` works, and the administration page says that a load after a restore needs it; the three texts above do not. A signer's scheduled load stays refused until an operator steps in.

**Cause.** After a restore `FiledVersions.row` knows no last load, so `UndoneUpdates` refused every file with a newer serial, even one that differs only in its SOA and signatures.

**Repeats.** 3 of 3: twice by the script, once in a federation of four islands. The control and 0.3.0 pass.

**Fix.** A file that only puts new signatures in the place of old ones needs no history, since it keeps every other record. Any other file may delete an update that the backup had, so it still needs `--force`.
The runbook, the restore and the alarm now say so, and the refusal no longer advises an export for a signed zone.

**Test.** `UndoneUpdatesTest.newSignaturesAloneNeedNoHistory`. Without the fix the load is refused.

**Cost.** The first load after a restore still needs an operator if the signer has changed a record, a key, a ZONEMD digest or the NSEC3 chain.

**An independent check of the fix reports:** "The script passes, and after a restore a re-signed older file, an added record, another TTL, an older or equal serial and an unsigned file were each refused. But once the renewal is taken, so is the re-signed older file, which deletes an update from before the backup without --force."
