"""What every zone of a generated federation holds at each serial, and how answers are read.

Transaction k, from 1, takes a zone to serial k + 1. It adds new{k} and deletes host{k - 1}, so it
may be sent twice, and an answer with its serial can be checked without any shared record. It may
also add more{1000 k}, more{1000 k + 1} and so on.
"""

import json
import socket
import string
import struct
from typing import NamedTuple

A, SOA = 1, 6
NOERROR, NXDOMAIN = 0, 3
MAX_MORE = 1000


class Answer(NamedTuple):
    rcode: int
    serial: int
    addresses: list[str]


def address(label: str) -> str:
    old = label.startswith("host")
    number = int(label.lstrip(string.ascii_lowercase))
    return f"{10 if old else 11}.{number >> 16 & 255}.{number >> 8 & 255}.{number & 255}"


def added(k: int, more: int) -> list[str]:
    return [f"new{k}"] + [f"more{MAX_MORE * k + i}" for i in range(more)]


def transaction(island: str, k: int, more: int) -> bytes:
    def records(labels: list[str]) -> list[str]:
        return [f"{label}.{island}. 300 IN A {address(label)}" for label in labels]

    line = {
        "zone": f"{island}.",
        "add": records(added(k, more)),
        "delete": records([f"host{k - 1}"]),
    }
    return json.dumps(line).encode()


def expected(label: str, serial: int) -> Answer:
    if label.startswith("host"):
        present = int(label.removeprefix("host")) >= serial - 1
    elif label.startswith("more"):
        present = int(label.removeprefix("more")) // MAX_MORE < serial
    else:
        present = int(label.removeprefix("new")) < serial
    return Answer(NOERROR, serial, [address(label)]) if present else Answer(NXDOMAIN, serial, [])


def question(identifier: int, name: str) -> bytes:
    labels = b"".join(bytes([len(label)]) + label.encode() for label in name.split("."))
    return struct.pack("!6H", identifier, 0, 1, 0, 0, 0) + labels + struct.pack("!HH", A, 1)


def _after_name(message: bytes, at: int) -> int:
    while 0 < message[at] < 0xC0:
        at += message[at] + 1
    return at + (2 if message[at] else 1)


def read(reply: bytes) -> Answer:
    at, serial, addresses = _after_name(reply, 12) + 4, 0, []
    for _ in range(sum(struct.unpack_from("!3H", reply, 6))):
        at = _after_name(reply, at)
        kind, _, _, length = struct.unpack_from("!HHIH", reply, at)
        at += 10 + length
        if kind == A:
            addresses.append(socket.inet_ntoa(reply[at - 4 : at]))
        elif kind == SOA:
            serial = struct.unpack_from("!I", reply, at - 20)[0]
    return Answer(reply[3] & 15, serial, addresses)
