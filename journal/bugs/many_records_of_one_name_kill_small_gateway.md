# A million records at one name ended a small gateway

Found by the independent check of rights and limits. It has no K id. The scripts are `many_records_of_one_name_kill_small_gateway` and `load_of_many_records_of_one_name_kills_gateway`, in `checks/mended/`.

**How it showed.** A `zone add` of `$GENERATE 1-1000000 h TXT $` ended a gateway of 256 MiB with `OutOfMemoryError`. The name has 14.2 MiB, within its limit of 16.

**Cause and fix.** Three places made an object of every record at once. The last two were found by reading.

| place | now |
|---|---|
| `RecordBatch.toList`, while an added zone is cut into parts for the log | A batch has [at most 256 KiB](transfers_of_huge_names_at_once_exhaust_heap.md). The zone is taken. |
| `ZoneDifference`, in a load or a primary's full transfer, counted a name's changes only after it had them all | It counts each before it keeps it. The load gets 413. |
| `ZoneFiles` kept every record that came before the SOA | In a request's text they may take a quarter of the heap. Beyond that it gets 413. |

**A wrong guess.** The builder was suspected of keeping the name's records as objects. It keeps only 4 MiB of them.

**Cost.** At 256 MiB, a text sent over HTTP must have its SOA within about the first 150,000 records. Speed was not measured.

**Tests.** In `SmallMachineIT`: `aZoneWithAMillionRecordsAtOneNameIsAdded`, `aLoadOfAMillionRecordsAtOneNameIsRefused` and `aMillionRecordsBeforeTheSoaAreRefused`.

## What an independent check tried

An independent check added, exported, backed up and removed a name of a million records at 256 MiB, and a change of it got 413. Four such additions at once ended the gateway, as did three such loads, and eight texts with 140,000 records before the SOA (`uploads_at_once_kill_small_gateway`).
