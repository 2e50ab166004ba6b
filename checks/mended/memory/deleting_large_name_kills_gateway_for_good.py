"""Input: A lone gateway of 256 MiB takes, by `zone add`, a zone in which one name has 9 MB of records. An RFC 2136 update then deletes that name.
Fault: The gateway logs the update, ends with OutOfMemoryError, and ends again at every start.
Right: The zone or the update is refused, or the name is deleted, and the gateway goes on answering.
Promises: L6, N13, L20.
Cause: Missed by 962d3511. `zone add` does not ask NameRoom, and deletions always pass it.
--control has 3 MB.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

chance = random.Random(1)
records = "".join(
    "keys TXT "
    + " ".join(base64.b64encode(chance.randbytes(186)).decode() for _ in range(40))
    + "\n"
    for _ in range(300 if CONTROL else 900)
)
node = lone(256)
pathlib.Path("s.earth.zone").write_text(HEAD.format("s.earth.", 1) + records)
said = order("zone add s.earth.zone")
if "Added" not in said:
    verdict("413" in said and serves_own(node), said)
message = dns.update.UpdateMessage("s.earth.", keyring=key())
message.delete("keys")
try:
    dns.query.tcp(message, EARTH, 30)
except (EOFError, OSError):
    pass
if not wait(lambda: node.poll() is not None, 5):
    verdict(serves_own(node), "the gateway runs")
words = last_words(node)
verdict(False, f"the gateway died ({words}), and so did {restarts(node)[1]} of 2 further starts")
