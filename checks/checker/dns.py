"""Reads DNS replies as text, and makes signed requests. It shares no code with the product."""

import base64
import hmac
import socket
import struct
import time
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple

from checker import samples
from checker.workload import ODD
from harness.wire import HEADER_BYTES, IXFR, TYPES, Message

NOERROR, SERVFAIL, NXDOMAIN, REFUSED, NOTAUTH = 0, 2, 3, 5, 9
AXFR, OPT, TSIG = 252, 41, 250
CLASS_NONE, CLASS_ANY = 254, 255
UPDATE, TRUNCATED = 0x2800, 0x0200
EXTENDED_ERROR = 15
FUDGE_S = 300
TYPE_NAMES = {number: name for name, number in TYPES.items()}
ALL_TYPES = TYPES | samples.NUMBERS
ALL_TYPE_NAMES = {number: name for name, number in ALL_TYPES.items()}

# The types whose names may be compressed, and the bytes before the first.
NAMES_AT = {"CNAME": 0, "MB": 0, "MG": 0, "MR": 0, "PTR": 0, "MINFO": 0, "MX": 2}

RECORD_HEAD = struct.Struct("!HHIH").unpack_from
HEADER = struct.Struct("!6H").unpack_from

Record = tuple[str, int, str, str]
"""Owner, TTL, type and data. An SOA's data is its serial alone."""


class Reply(NamedTuple):
    flags: int
    answers: list[Record]
    others: list[Record]
    errors: list[tuple[int, str]]

    @property
    def rcode(self) -> int:
        return self.flags & 15


def wire_name(name: str) -> bytes:
    return b"".join(bytes([len(label)]) + label.encode() for label in name.split("."))


def question(name: str, kind: str) -> bytes:
    return wire_name(name) + ALL_TYPES[kind].to_bytes(2) + b"\0\1"


def read_name(message: bytes, at: int, known: dict[int, str]) -> tuple[str, int]:
    length = message[at]
    if length == 0:
        return "", at + 1
    if length >= 0xC0:
        target = (length & 0x3F) << 8 | message[at + 1]
        return known.get(target) or read_name(message, target, known)[0], at + 2
    rest, end = read_name(message, at + length + 1, known)
    known[at] = name = f"{message[at + 1 : at + length + 1].decode()}.{rest}"
    return name, end


def parse(message: bytes) -> Reply:
    _, flags, questions, answers, authorities, additionals = HEADER(message)
    reply = Reply(flags, [], [], [])
    known: dict[int, str] = {}
    at = HEADER_BYTES
    for _ in range(questions):
        at = read_name(message, at, known)[1] + 4
    for index in range(answers + authorities + additionals):
        owner, at = read_name(message, at, known)
        rtype, _, ttl, length = RECORD_HEAD(message, at)
        start, at = at + 10, at + 10 + length
        if rtype == OPT:
            reply.errors.extend(_extended_errors(message[start:at]))
        if rtype in (OPT, TSIG):
            continue
        odd = owner.endswith(f".{ODD}") and owner != f"log.{ODD}"
        kind = (ALL_TYPE_NAMES if odd else TYPE_NAMES)[rtype]
        if odd and kind not in ("A", "NS", "SOA"):
            data = samples.generic(_expand(message, start, at, NAMES_AT.get(kind, length), known))
        elif kind == "A":
            data = socket.inet_ntoa(message[start:at])
        elif kind == "SOA":
            data = str(int.from_bytes(message[at - 20 : at - 16]))
        elif kind == "TXT":
            data = f'"{message[start + 1 : at].decode()}"'
        else:
            data = read_name(message, start, known)[0]
        (reply.answers if index < answers else reply.others).append((owner, ttl, kind, data))
    if at != len(message):
        raise ValueError("the message's length is wrong")
    return reply


def _expand(message: bytes, start: int, end: int, names_at: int, known: dict[int, str]) -> bytes:
    data = message[start : (at := start + names_at)]
    while at < end:
        name, at = read_name(message, at, known)
        data += wire_name(name)
    return data


def _extended_errors(options: bytes) -> Iterator[tuple[int, str]]:
    while options:
        code, length = struct.unpack_from("!HH", options)
        if code == EXTENDED_ERROR:
            yield int.from_bytes(options[4:6]), options[6 : 4 + length].decode()
        options = options[4 + length :]


def text(record: Record) -> str:
    return "%s %d IN %s %s" % record


def update(zone: str, deletes: list[str], adds: list[str]) -> bytes:
    message = Message(zone, TYPES["SOA"])
    for record in deletes:
        owner, _, rest = record.split(" ", 2)
        _add(message, f"{owner} 0 {rest}", CLASS_NONE)
    for record in adds:
        _add(message, record, 1)
    return message.finish(UPDATE)


def _add(message: Message, record: str, rclass: int) -> None:
    owner, ttl, _, kind, words = record.split(" ", 4)
    if not words.startswith("\\#"):
        return message.add(record, 2, rclass)
    data = samples.data_of(words)
    head = struct.pack("!HHIH", ALL_TYPES[kind], rclass, int(ttl), len(data))
    message.wire += wire_name(owner) + head + data
    message.counts[2] += 1


def transfer(zone: str, serial: int | None) -> bytes:
    """An IXFR request, or without a serial an AXFR request."""
    message = Message(zone, AXFR if serial is None else IXFR)
    if serial is not None:
        message.add(f"{zone} 0 IN SOA {zone} {zone} {serial} 0 0 0 0", 2)
    return message.finish(0)


def signed(message: bytes, key: str) -> bytes:
    algorithm, name, secret = key.split(":")
    owner, when = wire_name(name), int(time.time()).to_bytes(6) + FUDGE_S.to_bytes(2)
    start = wire_name(f"{algorithm}.") + when
    covered = message + owner + struct.pack("!HI", CLASS_ANY, 0) + start + bytes(4)
    mac = hmac.digest(base64.b64decode(secret), covered, algorithm.removeprefix("hmac-"))
    data = start + len(mac).to_bytes(2) + mac + message[:2] + bytes(4)
    record = owner + struct.pack("!HHIH", TSIG, CLASS_ANY, 0, len(data)) + data
    return message[:10] + (1).to_bytes(2) + message[HEADER_BYTES:] + record


def exchange(server: tuple[str, int], request: bytes, patience_s: float) -> Iterator[Reply]:
    """The replies to a request over TCP, for as long as the caller takes them."""
    with socket.create_connection(server, patience_s) as connection:
        connection.sendall(len(request).to_bytes(2) + request)
        stream = connection.makefile("rb")
        while True:
            yield parse(read_message(stream))


def read_message(stream: BinaryIO) -> bytes:
    length = int.from_bytes(stream.read(2))
    message = stream.read(length)
    if not length or len(message) < length:
        raise ConnectionError("closed")
    return message
