# Misses under a wildcard outgrew the machine

`misses_under_wildcard_outgrow_machine.py`. The independent check of limits found it.

**How it showed.** 150,000 misses under a wildcard of 4 KB took a gateway of 512 MiB past 700 MiB, and so did each later start.

**Cause.** Held names were limited by their number alone.

**Fix.** [The room](../room-for-names.md) counts bytes, and answers that do not fit are declined. The gateway now comes to 334 MiB.

**Cost.** Their tickets are answered `refused`.

**Test.** `RoomTest`, and `RandomEditsTest.soAreTheyOnIslandsWithLittleRoom`, in which no seal may call for a repair.
