"""A mock of Earth's recursive resolver."""

import socket
import struct
import threading
import time
from ctypes import c_double

from harness.settlement.wire import KINDS, pack_record, read_name
from harness.settlement.world import World


def serve(
    world: World, udp: socket.socket, tcp: socket.socket, clock: c_double, last_new: c_double
) -> None:
    """The Internet, as Earth's recursive resolver shows it. Notes when it was last asked for a name
    for the first time."""
    seen, denial = set(), pack_record("example.", "SOA", "")

    def reply(query: bytes, most: int) -> bytes:
        name, end = read_name(query, 12)
        kind, answer = KINDS.get(query[end] << 8 | query[end + 1]), []
        if name not in seen:
            seen.add(name)
            last_new.value = time.monotonic()
        while (
            (found := world.records(name, clock.value))
            and "CNAME" in found
            and kind != "CNAME"
            and len(answer) < 16
        ):
            answer.append(pack_record(name, "CNAME", found["CNAME"][0]))
            name = found["CNAME"][0]
        if world.failing.get(name) == "silent":
            return b""
        values = [pack_record(name, kind, value) for value in (found or {}).get(kind, ())]
        rcode, answer, authority = (
            (2, [], [])
            if name in world.failing
            else (0 if found else 3, answer + values, [denial] * (not values))
        )
        wire = (
            query[:2]
            + struct.pack(">5H", 0x8180 | rcode, 1, len(answer), len(authority), 0)
            + query[12 : end + 4]
            + b"".join(answer + authority)
        )
        return (
            wire
            if len(wire) <= most
            else query[:2] + struct.pack(">5H", 0x8380, 1, 0, 0, 0) + query[12 : end + 4]
        )

    def talk(connection: socket.socket) -> None:
        with connection, connection.makefile("rb") as stream:
            while size := stream.read(2):
                if wire := reply(stream.read(int.from_bytes(size, "big")), 65535):
                    connection.sendall(struct.pack(">H", len(wire)) + wire)

    def listen() -> None:
        while True:
            threading.Thread(target=talk, args=[tcp.accept()[0]], daemon=True).start()

    threading.Thread(target=listen, daemon=True).start()
    while True:
        query, peer = udp.recvfrom(4096)
        if wire := reply(query, 1232):
            udp.sendto(wire, peer)
