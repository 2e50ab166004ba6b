# A long plan ended a small site

Found by the independent check of limits. The script, and its id among the known bugs, is `long_plan_kills_small_site`.

**How it showed.** A plan of 99,000 contacts ended a neighbour of 256 MiB.

**Cause.** By arithmetic: each contact had two strings of its own. The plan, of about 12 MB, was encoded for two rows, and held twice each time. The older plan was then read back whole, only to be dropped.

**Fix.** Contacts share their parties' names. That alone was not enough: the site still died at the second plan. So large rows and batches are measured first and written once, and `StatementLog` drops a row without reading it. Nor was that enough. A trace then showed the check of the signature, where the statement was held four times. `Keyring` no longer makes its copy; the JDK still makes two.

**Cost.** The directory's rows are encoded twice.

**Test.** `SmallMachineIT.theLongestPlanReplacesAnotherAsLong`.
