# A new list of services holds up other zones

Script: `new_service_list_holds_up_other_zone`. Found by the independent check of the core. **Open: the fix was undone.**

**How it shows.** One transaction registers 20,000 DNS-SD instances, and other zones' updates wait for 7 to 9 s.

**Cause.** Each new name copies its parent's entry. `Pieces.cut` weighs the parent as it was before the transaction, which here gives it 0.8 MB of PTR records.

**What was tried.** The cut also counted what the transaction itself gives to the names above. That ended the wait, but left about one piece for each child. The script's transaction had not ended after 40 s, where it took about 9.
The check of that fix then showed that the many small pieces multiplied the bytes on the link, for such a list and for an ordinary large transaction that also edits the apex. That is worse than a wait of some seconds, so the fix was undone.

**Left to try.** The cause is the copying: a new child should change its parent's count without copying the parent's records. Raising the count in place would end one of the copies, but spelling a target and checking for a DNAME above read the parent whole too. Deleting names far below a large set is weighed too low in the same way.
