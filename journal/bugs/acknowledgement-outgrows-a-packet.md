# An acknowledgement could outgrow a packet

Found by the independent check of the fixes to joins.

**How it showed.** By reading. In a test, one with gaps on all six channels took 1,405 bytes, where a packet may have 1,365.

**Cause.** The tallies were appended, and each channel kept its 200 bytes.

**Fix.** The channels share the room that the other fields leave, up to 200 bytes each.

**Test.** `LinkVersionTest.anAcknowledgementWithTalliesFitsAPacket`, which fails without the fix. `soIsWhatFollowsItsTallies` covers unknown bytes after real tallies.

**Cost.** Such an acknowledgement lists a few runs fewer.

## What an independent check then tried

An independent check read the change, and ran links between this version and 0.5.0. It did not produce an acknowledgement with gaps on every channel.
