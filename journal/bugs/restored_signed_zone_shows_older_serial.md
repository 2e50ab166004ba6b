# A restored signed zone showed an older serial

Script: `restored_signed_zone_shows_older_serial` (K24). It was a documented limit.

**How it showed.** A signed zone was backed up at serial 1 and shown at 5. After the restore, clients got serial 1 until a newly signed file was loaded.

**Cause.** A leap would break the SOA's signature, so the zone was served as the backup had it.

**Fix.** The restore holds the zone back, and notes it in `SignerWaits`. It takes its signer's changes, and `SerialGuard` releases it in the log entry that brings a newer signed SOA. Meanwhile the alarm `awaits-signer` says what to do. A restore always enters format 4, so earlier formats never meet the note.

**Test.** `RestorationTest.aSignedZoneIsHeldBackUntilItsSignerGivesANewerVersion` and `aSignedZoneTakesNoUpdateThatLeavesItHeldBackUntilItIsRewound`. Without the fix the zone is not withheld.

**Cost.** After a restore or a salvage, the zone's names miss until it is loaded or rewound.

**What no evidence reaches.** The island cannot tell whether the signer's new serial is above all that were served. It requires only that it is above the backup's.

**Way not taken.** Without the note, the zone would look like one of an island that was formed again, which must take no updates and has other remedies.

## What the independent checks tried

The independent check restored a signed zone that two islands followed, had them adopt, restarted the origin and loaded a newer version. No lookup showed an older serial, and waiting tickets were answered. It found that an update which changed nothing was acknowledged with the backup's serial (`held_signed_zone_acknowledges_older_serial`), and that the zone could not be exported while it waited.

The independent check read the change and saw no defect. It ran nothing for it.
