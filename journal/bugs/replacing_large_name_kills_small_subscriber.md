# Replacing a large name ends a small subscriber

Script: `replacing_large_name_kills_small_subscriber`, in `checks/known`. Part of KC3. Found by the independent check of the second mends for memory. It is open.

**How it shows.** An origin gives a name of 4.5 MB new data. A site of 256 MiB runs out of heap, and again at each start. So does 0.5.0.

**Cause.** [A mend](new_ttl_of_large_name_stops_zone.md) gives full credit for deletions, though a replacement holds both versions. Its trials changed only the TTL. Before it, the site stopped that zone and lived.

**Left to try.** In `ScriptReader.additions`, give credit only for records with the same data.
