"""Input: A client has one HTTP/2 connection, on which an inbox call waits for 4 s. Meanwhile it starts 100 lookups in half a second,
and cancels each at once, as a search box does while its user types.
Fault: The gateway ends the whole connection, and the inbox call with it.
Right: The inbox call gets its reply.
K88. Promise: D9.
With --control the lookups are not cancelled. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *
import socket
import struct


def frame(kind, flags, stream, body=b""):
    return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body


def get(stream, path):
    fields = {":method": "GET", ":scheme": "http", ":authority": "gateway", ":path": path}
    return frame(
        1,
        5,
        stream,
        b"".join(
            bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode()
            for name, value in fields.items()
        ),
    )


with scratch() as f:
    with lab_up(f, {"earth": island("earth.", [write_zone(f, "earth.")], nodes=1)}) as lab:
        url = lab.nodes("earth")[0]["http"]
        for _ in range(200):  # a cold gateway would spread the calls over more time
            http(url + "/v1/lookup?name=ns.earth")
        body, notes = b"", []
        with socket.create_connection(("127.0.0.1", int(url.rpartition(":")[2])), 15) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sendall(
                b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
                + frame(4, 0, 0)
                + frame(4, 1, 0)
                + get(1, "/v1/inbox?after=0&wait_s=4")
            )
            time.sleep(1)
            with suppress(OSError):
                for stream in range(3, 203, 2):
                    cancel = (
                        b""
                        if "--control" in sys.argv
                        else frame(3, 0, stream, struct.pack(">I", 8))
                    )
                    connection.sendall(get(stream, f"/v1/lookup?name=h{stream}.earth") + cancel)
                    time.sleep(0.004)
            with suppress(OSError), connection.makefile("rb") as frames:
                while len(head := frames.read(9)) == 9:
                    (kind, flags, stream), data = struct.unpack(">BBI", head[3:]), frames.read(
                        int.from_bytes(head[:3], "big")
                    )
                    if kind == 7:
                        notes.append(
                            f"GOAWAY {data[7]} {data[8:].decode()} after {int.from_bytes(data[:4], 'big') // 2} lookups"
                        )
                    body += data if (kind, stream) == (0, 1) else b""
                    if stream == 1 and (kind == 3 or kind < 2 and flags & 1):
                        break
        answered = b'"answers"' in body
        print(
            f"the inbox call {'gets its reply' if answered else 'is ended with no reply'} {notes or ''}"
        )
        sys.exit(0 if answered else 1)
