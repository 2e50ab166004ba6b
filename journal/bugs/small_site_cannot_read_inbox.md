# A small gateway refused an inbox at every read

Script: `small_site_cannot_read_inbox`. Found by the independent check of the clients.

**How it showed.** On a gateway of 256 MiB, an inbox with a small answer and three of 8,000 records gave 429 at every read.

**Cause.** `LookupRoutes.page` ended a page only at 1 MiB of text, which takes about twelve times that of the budget. Entries that were left out stayed charged too.

**Fix.** After its first answer, a page grows only while it and its reply fit the address's share of the budget. An entry that is left out is given back.

**What failed.** The first fix let a page take all the memory that was free. A reader's next call can come before the last has given its share back, and two of four runs of the test were then refused. Such a page would also have shut other hosts out.

**Test.** `ApiServerTest.anInboxPageEndsWhereTheMemoryDoes`. Its first heaps, of 24 to 36 MiB, were too small for one answer to fit an address's share. It now uses 64 and 80 MiB.

**Cost.** Smaller pages on small gateways. After one answer that is larger than the share, the next call may still get a passing 429. By reading, one that is larger than an eighth of the heap is still refused everywhere, and a reader must step over it with `after`.

## What an independent check then tried

An independent check ran the script, which passes. On a gateway of 256 MiB, 900 answers of eight addresses came in pages of 753 and 147. After a restore, the end of such a shortened page was not taken as a reader's place (`end_of_shortened_page_is_refused`).
