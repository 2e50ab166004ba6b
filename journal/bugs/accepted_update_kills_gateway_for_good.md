# An accepted update ended a small gateway at every start

Found by the independent check of limits. The script, and its id among the known bugs, is `accepted_update_kills_gateway_for_good`.

**How it showed.** A gateway of 256 MiB logged 9 MB of records for one name, and ran out of heap each time that it applied them.

**Cause.** The check allowed five bytes of heap a byte, which suits a transaction that is cut. One name's edits are not. By reading, they are held some fourteen times over, and four of those buffers were never given back.

**Fix.** `NameRoom` refuses, before anything is proposed, additions that with the name's records pass a twentieth of the heap. HTTP, RFC 2136 and the changes of a followed primary all ask it. Deletions always pass. The buffers are let go as soon as they are used.

**Cost.** A small machine refuses such a change with 413 or `REFUSED`. Only the gateway that takes the update is asked, so a smaller one in the same island is not protected.

**Test.** `SmallMachineIT.aNameGrowsUntilTheHeapIsTooSmallAndIsThenRefused`.
