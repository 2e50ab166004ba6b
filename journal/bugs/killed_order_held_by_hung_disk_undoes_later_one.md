# A dead client's order outlasted its stamp on a hung disk

Script: `killed_order_held_by_hung_disk_undoes_later_one`. Found by the independent check of delayed changes. 4e555b16f has it too.

**How it showed.** A killed `publish` lay 7 s at a gateway whose disk hung, and then undid an acknowledged `hide`.

**Cause.** A stamp allows others' changes for 2 s, since a client that gives up waits that long. A dead one does not. Updates lost that grace once their lease had ended, and the first mend forgot orders.

**Fix.** Orders lose it too.

**Cost.** An order that takes over 2 s to reach the log is refused after any other order in that time. The command sends it again.

**Test.** `LastChangesTest.anOrderThatOutlastedItsStampGetsNoGrace`.
