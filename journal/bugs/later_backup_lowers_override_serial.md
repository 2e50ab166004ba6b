# A later backup lowered the overrides' serial

Script: `later_backup_lowers_override_serial`. Found by the independent check of backup, restore and the switch.

**How it showed.** After two restores `override.invalid.` went back by 86,000.

**Cause.** Its first serial was the time of the first override, which differed between the two lives.

**Fix.** It is the time of the island's founding, which every backup has.

**Test.** `CeilingsTest.overridesThatAreBegunAgainStayUnderTheCeilingOfALaterBackup`.

**Cost.** One field.

An island that 0.5.0 had backed up or converted has no such time, and keeps the old rule.

## What an independent check then tried

An independent check ran the script, and the serial rose through both restores. It tried no other input.
