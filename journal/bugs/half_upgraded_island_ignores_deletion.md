# A half-upgraded island acknowledged a deletion and kept the record

Script: `half_upgraded_island_ignores_deletion`. Found by the independent check of the operator's tools.

**How it showed.** An island still had gateways of 0.1. A newer one was given `zone add` of a zone with a DNS-SD pointer in capitals, and then a deletion of that record. It was acknowledged and changed nothing.

**Cause.** In format 1 an update's PTRs are put in lower case and compared byte by byte. `zone add` kept their case, so it stored a record that no update could name.

**Fix.** In format 1, `zone add` and `zone load` put a file's PTRs in lower case too, as 0.1 does. A record that an earlier version stored in this way can be deleted once the island has left format 1.

**Test.** `UpdaterTest.aPointerFromAFileCanBeDeletedInAnyFormat`, which failed when the zone was left as it came. Only the script goes through the route.

**Cost.** Such a pointer loses its capitals until the file is loaded again after the upgrade.

## What the independent checks tried

The independent check ran the script again with gateways of 0.1, and none of the three kept the record. It read that the folding comes before the command is proposed, so old and new gateways apply the same bytes.
