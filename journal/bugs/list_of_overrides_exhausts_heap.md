# The list of overrides exhausted a small heap

No script. It was a lead of the independent check of limits.

**How it showed.** A gateway of 256 MiB ended while 20 names were overridden with 100 records of 10 kB each.

**Cause.** Each `overrides/set` replies with all overrides, which were held as records, as text, and as a body that grew and was copied.

**Fix.** They are read a name at a time, and a list of over 100 records is streamed.

**Cost.** Such a reply needs HTTP/1.1. Each order still takes time in proportion to all overrides, and `resume` still lists them whole.

**Test.** `SmallMachineIT.overridesThatOutgrowTheHeapAsTextAreListed`.

## What an independent check then tried

An independent check listed 50, 100 and 150 small overrides, on both sides of the start of streaming. Each list was whole. Large ones were not tried.
