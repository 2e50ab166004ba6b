# An island that was formed from an export forgot its base

Script: `island_formed_from_export_forgets_base`. Found by the independent check of the operator's tools.

**How it showed.** A new island was formed from an export that held three updates. A plain load of an older file without a base deleted them.

**Cause.** `Founder` read the base and dropped it, so `Genesis` noted that only files had made the zone.

**Fix.** `Genesis.OwnZone` carries the base, as `zone add` does. It is part of the founding's digest, since gateways that were formed with different bases would differ.
The other way in for an export, a load into a zone without updates, is mended with [the second load](second_load_deletes_first_loads_records.md).

**Test.** `KeptUpdatesIT.anIslandThatIsFormedFromAnExportKeepsItsBase`.

**Cost.** Such a zone needs a base even if its export held no update.

## What an independent check then tried

An independent check read the change and saw no fault. It did not run it.
Nothing needed changing.
