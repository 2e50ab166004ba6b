# A borrowed heap was too small on a nearly full disk (D5)

Script: `shrunk_gateway_on_nearly_full_disk`. Found by reading the mend of [a gateway with less memory](shrunk_gateway_replays_large_name.md). **Partly open.**

**How it showed.** With 160 MiB free, a gateway that had shrunk to 256 MiB ended at every start. With 200 it served.

**Cause.** The loan was half of the free disk, and so smaller than the heap that had just run out.

**Fix.** It is at least a quarter more than that heap, if the disk then keeps 32 MiB. The gateway now serves with 140 MiB free. Twice the heap was tried first, and left no room for the checkpoint with 200 MiB free.

**Cost.** With so little room the checkpoint fails, so the gateway stays on the borrowed heap until there is more.

**What is left.** With 100 MiB free, neither memory nor disk can hold the update (`shrunk_gateway_on_full_disk`). The paging under a real limit of memory is still untried.

**Test.** `BorrowedHeapTest`, which has only the sizes.
