# A partial replica shows two zones at one serial

**Fixed.** KW14. Script: `partial_replica_shows_two_zones_at_one_serial`. Found by an independent check of 0.5.0.

**How it showed.** A zone passed to another island, which added it from a new file with the same serial. Fetched names changed under that serial.

**Cause.** `SerialGuard` compares digests, and a partial replica had none.

**Fix.** A seal carries the first eight bytes of its zone's digest, and the replica's head keeps them. `LastShown` compares as much as both know. A replica that was last sealed by 0.5.0 has no digest until its next seal.

**Test.** `MissesTest.fetchedNamesShowAtAnotherOriginsSerialOnlyIfTheZoneIsTheSame`.

**Cost.** Eight bytes a seal.

## What an independent check then tried

An independent check ran the script, and the name missed under `older-serial`. An island of 0.5.0 followed the longer seals, and a new island followed those of 0.5.0, with no alarm.
