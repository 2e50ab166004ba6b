# A new list of services held up other zones

Script: `new_service_list_holds_up_other_zone`. Found by the independent check of the core.

**How it showed.** One transaction registered 20,000 DNS-SD instances, and other zones' updates waited for 7 to 9 s.

**Cause.** Each new name copies its parent's entry. `Pieces.cut` weighed the parent as it was before the transaction, which here gives it 0.8 MB of PTR records.

**Fix.** The cut also counts what the transaction itself gives to the names above.

**Test.** `PiecesTest`; without the fix one piece had all 5,000 children.

**Cost.** Such a transaction takes longer, as it has about one piece for each child. The same records in two transactions took 62 s before.

**Left.** The copying itself stays. By reading, deleting names far below a large set is still weighed too low.
