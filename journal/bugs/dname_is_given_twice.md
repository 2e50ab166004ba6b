# A DNAME was given twice

Found by the independent record of requests.

**How it showed.** With `old.earth. DNAME earth.`, a query for the DNAME of `old.old.earth.` had that record twice.

**Cause.** `Walk` noted repeats only among the steps that redirect.

**Fix.** It notes them for the last step too.

**Test.** `ResponderTest.aDnameThatLeadsToItsOwnerIsGivenOnce`.

**Cost.** None.

## What an independent check then tried

An independent check asked a real gateway for DNAME and ANY, and got the record once. `lookup --explain` calls the answered DNAME query a loop: see `explain_calls_answered_dname_a_loop`.
