# Repeated loads exhausted the heap

Script: `repeated_loads_exhaust_heap`. Found by the independent check of limits.

**How it showed.** A generator gave 50,000 names new addresses again and again, with the base of the first export. After about ten loads a gateway of 256 MiB ended.

**Cause.** `LaterLoads` read every edit since the base into three sets, and the history that is kept for an absent subscriber has no bound.

**Fix.** `LoadEdits` keeps eight bytes for each of the load's own edits. The history is read past it a page at a time, up to the first edit that the load would undo.

**Cost.** The script's second load is now refused, [as any such file's is](../moving-the-base.md#no-exception). With the base that each load prints, all are taken.

**Test.** `KeptUpdatesIT.aCopyOverAReadOnlyFileUndoesNoLoadButThePrintedBaseLetsAnEditDoSo` has the refusal. Only the script measures the heap.
