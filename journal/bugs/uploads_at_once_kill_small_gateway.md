# Uploads at once end a small gateway

Script: `uploads_at_once_kill_small_gateway`. It has no id. Found by the independent check of [the mend for one upload](many_records_of_one_name_kill_small_gateway.md), which missed it.

**How it shows.** Four adds at once, each of a million records at one name, ended a gateway of 256 MiB in two runs of two. Eight with 140,000 records before the SOA did so once. The controls were not run. That breaks L4.

**Cause.** Each text could use the whole share for bodies, and what it built was charged to no shared account.

**Fix.** The parser charges its call for the records that wait on the heap, so an upload that finds no room gets 429. And a process's builders take turns at growing a name of over 256 KiB, which holds it three times over.
In both forms of the script one upload is now taken, and the others are told to try again.

Letting whole texts take turns would refuse none, but a small zone would wait behind a large one on every gateway.

**Test.** `ZoneFilesTest.anUploadIsChargedForWhatItsParsingHolds`.
