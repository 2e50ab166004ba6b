# Replacing a large name ended a small subscriber

Script: `replacing_large_name_kills_small_subscriber`. Part of KC3. Found by the independent check of the second mends for memory.

**How it showed.** An origin gave a name of 4.5 MB new data. A site of 256 MiB ran out of heap, and again at each start. So did 0.5.0.

**Cause.** [A mend](new_ttl_of_large_name_stops_zone.md) gave full credit for deletions, though a replacement holds both versions. Its trials changed only the TTL.

**Fix.** [Any name is now held in a small heap, and one rule bounds its edits.](../large-names.md) That page has the cost. The site replaces 3.8 MB, and stops the zone at 4.5.

**Test.** `SmallMachineIT.aNameThatFitsCanBeReplacedWhole`, which now gives new data three times, and then too much.

## What an independent check then tried

An independent check ran the script. The site refused the replacement and lived. Smaller replacements reached it.
