# A killed upload goes on after a slow batch

Script: `killed_curl_upload_undoes_later_change`. Found by the independent check of delayed changes. 4e555b16f has it too.

**How it shows.** `curl -T` is killed while the gateway saves its first line, a large transaction. Six seconds later its next batch undoes an operator's change.

**Cause.** The client's close lies behind the unread body. Only time spent in a read counts as a stall, so each later batch passes for new.

**A failed attempt** (aa566f23f) counted the wait for the batch before as a stall. Its unit test passed, but the script did not. By reading, the operator's change came while the first line was still being parsed, before that wait began.
It also refused ordinary work (`two_curl_uploads_refuse_each_other`). A stalled upload is judged against others' bulk changes by hashes, and past 250,000 names of those it is always refused. So the attempt was undone.

**A second attempt** asked before each batch whether another had changed its names, and read ahead if so. It passed the script. But `long_uploads_beside_a_writer_of_their_names` then undid a change that came while the batch was already being saved.

**Fix.** Each batch is a [first try](../delayed-changes.md#first-tries), which the log refuses if its names have changed since the client was surely there. The gateway then reads ahead, and sends the batch again unless it finds the close. No live client is refused.

**Cost.** What is read ahead goes into a nameless file in `scratch/`, 12 MiB at a time. An upload that meets such a change in every batch ends up there whole. In memory it would have ended a small gateway, or been refused.

**Test.** `StampsTest.aLongUploadWithoutAStampUndoesAChangeOnlyIfItsClientIsThere`.
