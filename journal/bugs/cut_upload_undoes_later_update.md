# A cut upload undid a later update

Script: `cut_upload_undoes_later_update`. Found by the independent check of the clients.

**How it showed.** The lines of an upload whose path went silent were applied 30 s later, after the client had resent them and gone on.

**Cause.** A failed read was taken for a bad line, before which all lines are saved.

**Fix.** No batch is handed over once the body has broken off or the client has closed.

**Test.** `AbandonedCallTest`.

**Cost.** A client must resend the lines of the last batch.
