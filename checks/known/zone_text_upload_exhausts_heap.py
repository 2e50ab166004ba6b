"""Input: A gateway on a machine of 256 MiB is sent a zone file of 50 MB by POST /v1/admin/zones/add, as text. The stated limit is 256 MiB.
The zone has only 1,000 names; the rest is comments, so the zone itself needs no memory.
Fault: The gateway ends with OutOfMemoryError, and gives no reply.
Right: It adds the zone, or refuses with 413 as it does for a transaction that its heap cannot hold, and goes on answering.
Promises: L1, L4, L20; docs/guide/administration.md#limits.
Cause: ZoneUpload.read takes the whole body by RequestBody.bytes, which holds it twice. Budget.Share.addWithToken lets one call with a token go
past the limit without any bound, and only transactions are then compared with the heap. JSON bodies take the same way.
--control sends 5 MB.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

COMMENT = "; " + "a remark " * 10 + "\n"
lines = (5 if CONTROL else 50) * 1000 // len(COMMENT)
body = HEAD.format("shop.earth.", 1) + "".join(
    f"h{i} A 10.0.{i >> 8}.{i & 255}\n" + COMMENT * lines for i in range(1000)
)
node = lone(256)
code, reply = call(node, "POST", "/v1/admin/zones/add?zone=shop.earth.", body)
time.sleep(3)
right = serves_own(node)
verdict(
    right,
    f"{len(body) // 10**6} MB got status {code}, and the gateway "
    + ("answers" if right else "is gone: " + last_words(node)),
)
