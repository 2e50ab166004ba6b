# A built-in zone showed serial 1 after a removed zone

Script: `removed_private_zone_shows_serial_one`. Found by the independent check of fleets.

**How it showed.** The SOA of `168.192.in-addr.arpa.` went from 2027010100 to 1.

**Cause.** Built-in zones were made once, at serial 1.

**Fix.** The zones' snapshot keeps the last serial shown at such an apex, and the built-in zone takes it.

**Test.** `LocalZoneTest.aBuiltInZoneGoesOnFromTheSerialOfOneThatWasRemoved`.

**Cost.** Two reads of a map for each built-in answer. The empty zone shares that serial with the last version. It is never transferred.

**Rejected.** The next serial: a replica that came back unchanged would then be older, and be withheld.

## What an independent check then tried

An independent check ran the script, and the built-in zone kept the removed zone's serial. It tried no other input.
