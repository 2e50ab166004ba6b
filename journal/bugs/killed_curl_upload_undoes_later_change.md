# A killed upload goes on after a slow batch

Script: `killed_curl_upload_undoes_later_change`. Found by the independent check of delayed changes. 4e555b16f has it too. **Open.**

**How it shows.** `curl -T` is killed while the gateway saves its first line, a large transaction. Six seconds later its next batch undoes an operator's change.

**Cause.** The client's close lies behind the unread body. Only time spent in a read counts as a stall, so each later batch passes for new.

**A failed attempt** (aa566f23f) counted the wait for the batch before as a stall. Its unit test passed, but the script did not. By reading, the operator's change came while the first line was still being parsed, before that wait began.
It also refused ordinary work (`two_curl_uploads_refuse_each_other`). A stalled upload is judged against others' bulk changes by hashes, and past 250,000 names of those it is always refused. So the attempt was undone.

**Plan.** After any 2 s in which the body was not read, read ahead to find the close, as after a pause. That takes up to 12 MiB for each slow upload, which a small gateway must be able to spare.
