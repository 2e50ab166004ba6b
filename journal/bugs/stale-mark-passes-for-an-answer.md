# systemd-resolved served the stale mark as a TXT record

Found by the independent check of clients (`resolved_serves_stale_mark_as_txt_record`), on 47f2fd86d. In a long blackout, a host got `TXT "stale age=16s"` for an absent `_dmarc` name, and in place of an aliased DKIM key.

**Cause.** For a query without EDNS, the mark is a TXT record at the name that was asked for. systemd-resolved asks again without EDNS after a denial, and searches every section for a record that matches its question.

**Fix.** For a question of type TXT or ANY, the mark's owner is `invalid.`. The note of a pending ticket goes the same way.

**What lost.** Leaving the mark out breaks the promise that a stale answer is marked. Class CH would keep the owner, but a message of mixed classes is malformed for BIND. Moving the owner for every type is one rule less, but changes what scripts have matched so far for no gain.

**Cost.** Seven bytes in such a reply.

**Test.** `ResponderTest`, in the test of stale answers.
