# NSD still stayed behind at the wrap if the steps were many

Script: `nsd_hangs_up_at_the_wrap`. Found by the independent check of [the first fix](nsd_stays_behind_after_serial_wraps.md) (X5, K117).

**How it showed.** NSD 4.6 rejected every IXFR and served the old zone, after 200 updates of one record or 4 of 50 KB had crossed the wrap. It recovered after 4 small ones.

**Cause.** A try counted only if its steps were sent to their end. NSD hangs up at the step that crosses the wrap, so a transfer of several messages was never counted.

**Fix.** A try counts when it begins (`ServedClients.mayTrySteps`).

**Test.** `TransfersTest.soDoesOneThatHangsUpBeforeTheLastStep`.

**Cost.** Any secondary whose transfer across the wrap is cut twice gets the whole zone at its third try, and misses the serials between.

**An independent check of the fix reports:** "The script passes, and so does a variant with 10 updates of 200 records each; NSD had the zone after two rejected transfers. NSD also followed a leap across the wrap."
