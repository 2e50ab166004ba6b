"""Input: A gateway on a machine of 256 MiB has a zone with a list of 50,000 services at one name, about 2 MB. Forty secondaries with a key begin an AXFR
of it, and have yet to read. The limit is 64 transfers at once. (With 512 MiB, 64 `dig AXFR` at once do the same.)
Fault: The gateway ends with OutOfMemoryError.
Right: The transfers are served or refused, and lookups go on.
Promises: L8, N13, L2.
Cause: Each Transfer holds a RecordBatch with its own heap copy of a whole shard, which for a large name is the whole name. TransferPlaces counts transfers
and not their bytes, and the connections' budget sees only the messages. The batch's part is by reading.
--control spreads the same records over 50,000 names.
Run from the root of a checkout. Exits 1 while the fault is there."""
from stress_rig import *

chance = random.Random(1)


def owner(i):
    return f"s{i}" if CONTROL else "_ipp._tcp"


node = lone(
    256,
    {
        "earth.": "".join(
            f"{owner(i)} PTR printer-{chance.getrandbits(48):012x}._ipp._tcp\n"
            for i in range(50_000)
        )
    },
)
secondaries = []
while len(secondaries) < 40 and node.poll() is None:
    query = dns.message.make_query("earth.", "AXFR")
    query.use_tsig(key())
    wire = query.to_wire()
    secondaries.append(socket.socket())
    secondaries[-1].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16_384)
    if secondaries[-1].connect_ex((EARTH, 53)) == 0:
        secondaries[-1].sendall(struct.pack(">H", len(wire)) + wire)
    time.sleep(0.05)
wait(lambda: node.poll() is not None, 8)
right = serves_own(node)
verdict(
    right,
    f"with {len(secondaries)} transfers begun the gateway "
    + ("answers" if right else "is gone: " + last_words(node)),
)
