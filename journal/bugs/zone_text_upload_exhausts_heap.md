# An upload within its limit exhausted the heap

Found by the independent check of limits. The script, and its id among the known bugs, is `zone_text_upload_exhausts_heap`.

**How it showed.** A zone of 50 MB, sent as text, ended a gateway of 256 MiB.

**Cause.** A body is read whole and held twice, and one call with a token may pass the budget of calls by any amount.

**Fix.** `RequestBody` refuses with 413 a body of over a quarter of the heap, and JSON of over a twentieth. Streaming the text was considered and left, since the parser reads it again to name a faulty line.

**Cost.** A small machine takes such a zone only from the commands, which stream its records.

**Test.** `SmallMachineIT.bodiesThatTheHeapCannotHoldAreRefused`.
