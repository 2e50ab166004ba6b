# `adopt` promised a copy at a gateway that keeps none

Script: `adopt_at_old_gateway_promises_a_copy`. It has no id. Found by the independent check of a fleet's operation.

**How it showed.** The new command told the operator of a 0.5.0 gateway that a copy is kept. A saved update was lost.

**Cause.** The sentence was printed for every gateway.

**Fix.** A gateway whose list has no `listed` gets the advice to export first.

**Test.** `AdoptCommandTest.norIsItSaidToKeepACopy`, which fails without the fix.

**Cost.** None.

## What an independent check then tried

An independent check ran the new command against a real gateway of 0.5.0. It said that no copy is kept, and advised an export.
