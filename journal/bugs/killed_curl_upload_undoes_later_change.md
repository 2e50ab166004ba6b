# A killed upload went on after a slow batch

Script: `killed_curl_upload_undoes_later_change`. Found by the independent check of delayed changes. 4e555b16f has it too.

**How it showed.** `curl -T` was killed while the gateway saved its first line, a large transaction. Six seconds later its next batch undid an operator's change.

**Cause.** The client's close lay behind the unread body. Only time spent in a read counted as a stall, so each later batch passed for new.

**Fix.** The wait for the batch before counts as a stall too.

**Not built.** Reading ahead to find the close, as after a pause. That takes megabytes for each slow upload, when the gateway is busiest.

**Cost.** A living upload without a stamp gets 503 if a batch takes 2 s and another changes one of its later names meanwhile.

**Test.** `StampsTest.norOneWithoutAStampThatWaitsForItsOwnFirstBatch`.
