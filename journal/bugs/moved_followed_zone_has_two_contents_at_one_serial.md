# A followed zone had other records at the serial at which it moved

Script: `moved_followed_zone_has_two_contents_at_one_serial`. Found by the independent check of the connectors.

**How it showed.** The new island's primary had another address for a host, at the same serial. It was taken with no alarm, and a subscriber withheld the zone.

**Cause.** A first copy was compared only with the last version of an own zone.

**Fix.** It is also compared with the digest in the deed's papers, and with the replica last shown here. A difference at the same serial raises `primary-behind`.

**Tests.** In `FollowedMoveTest`: `otherRecordsAreNotTakenAtTheSerialThatWasHandedOver` and `norAtOneThatAReplicaHasShownHere`.

**Cost.** The zone misses until the serial is raised, or until `rewind`. A digest also tells TTLs apart, so a difference in those alone is refused too.

## What an independent check then tried

An independent check ran the script again, which passed. It also moved zones at an unchanged serial after IXFRs had changed TTLs and used mixed case. None was wrongly refused.
