# A million small records at one name end a small gateway

**Open.** Script: `checks/known/many_records_of_one_name_kill_small_gateway.py`. It has no id. Found by the independent check of rights and limits.

**How it shows.** A `zone add` with `$GENERATE 1-1000000 h TXT $` makes one name of about 14 MiB, which is within the limit. A gateway of 256 MiB ran out of heap in three runs of three. With 200,000 records it lived.

**Suspected cause.** `ZoneUpload.read` limits the bytes of the body, but not the records that are built for one name.
