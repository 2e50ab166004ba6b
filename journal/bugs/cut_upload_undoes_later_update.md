# A cut upload undid a later update

Script: `cut_upload_undoes_later_update`. Found by the independent check of the clients.

**How it showed.** The lines of an upload whose path went silent were applied 30 s later, after the client had resent them and gone on.

**Cause.** A failed read was taken for a bad line, before which all lines are saved.

**Fix.** No batch is handed over once the body has broken off or the client has closed.

**Test.** `AbandonedCallTest`.

**Cost.** A client must resend the lines of the last batch.

## What an independent check then tried

An independent check posted 1 and 60,000 lines with curl over HTTP/1.0, 1.1 and 2, with and without TLS, and through nginx, and made 800 parallel HTTP/2 calls: all were saved. Abandoned uploads of up to 4,000 lines were dropped, and a half-closed client got a clear refusal. Of an abandoned upload of 6,000 lines, the first 5,000 were applied and undid a later deletion (`abandoned_large_upload_undoes_later_update`).
