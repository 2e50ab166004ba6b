# A DNAME was given twice

Found by the independent record of requests.

**How it showed.** With `old.earth. DNAME earth.`, a query for the DNAME of `old.old.earth.` had that record twice.

**Cause.** `Walk` noted repeats only among the steps that redirect.

**Fix.** It notes them for the last step too.

**Test.** `ResponderTest.aDnameThatLeadsToItsOwnerIsGivenOnce`.

**Cost.** None.
