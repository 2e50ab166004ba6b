# NSD still stays behind at the wrap if the steps are many

**Promise.** X5, K117. The journal calls it fixed by 873627e1.
**Harm.** NSD 4.6 rejects every IXFR and serves the old zone. The steps grow with each update, so it does not mend itself.
**Cause, by reading.** `Transfers.catchUp` (Transfers.java:109-110) counts a try only if its steps were sent to their end. NSD rejects the step that crosses the wrap, and presumably hangs up, so a transfer of several messages fails and is never counted.
**Repeats.** Stuck after 200 updates of one record, and after 4, 10, 30 and 200 updates of 50 KB, with 10 to 20 tries each. It recovered after 4 updates of one record, and 4 of 7 KB.
**Old.** It is the rest of the old bug. I did not run this script on 455922ac.
**To try.** Count a try when it begins, or also when the client hangs up. A secondary on a bad link would then get the whole zone at its third try.

An independent check of the fixes found this. It is open, and its script is `checks/known/nsd_hangs_up_at_the_wrap.py`.
