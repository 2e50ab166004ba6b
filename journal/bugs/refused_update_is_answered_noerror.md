# A refused update was answered NOERROR

Script: `refused_update_is_answered_noerror`. Found by the independent check of the core.

**How it showed.** A signed update over UDP was refused, and its reason did not fit the client's 512 bytes. The reply was NOERROR with TC, which dnspython's plain UDP call takes for success.

**Cause.** `KeyedRequest.send` followed RFC 8945, 5.3 for every reply that is too large: no records, TC, and code 0.

**Fix.** A cut reply to an update keeps its code. Other replies follow the RFC as before.

**Test.** `KeyedExchangeTest.aRefusedUpdateKeepsItsCodeWhenItsReasonDoesNotFit` got NOERROR without the fix.

**Cost.** None.

## What the independent checks tried

The independent check read the change and ran the script. The cut reply kept its FORMERR.
