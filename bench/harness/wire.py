"""Just enough of the DNS wire format to probe a server and to play a primary."""

import socket
import struct

TYPES = {"A": 1, "NS": 2, "CNAME": 5, "SOA": 6, "MX": 15, "TXT": 16, "AAAA": 28, "SRV": 33}
IXFR = 251
HEADER_BYTES = 12
ANSWER, NOTIFY = 0x8400, 0x2400
POINTER_REACH = 16384


class Message:
    """A message under construction, with name compression."""

    def __init__(self, name: str = "", qtype: int = 0) -> None:
        self.wire = bytearray(HEADER_BYTES)
        self.offsets: dict[str, int] = {}
        self.counts = [1 if name else 0, 0, 0, 0]
        if name:
            self._name(name)
            self.wire += struct.pack("!HH", qtype, 1)

    def _name(self, name: str, compress: bool = True) -> None:
        wire = self.wire
        while name:
            if compress:
                if offset := self.offsets.get(name):
                    wire += (0xC000 | offset).to_bytes(2, "big")
                    return
                if len(wire) < POINTER_REACH:
                    self.offsets[name] = len(wire)
            label, _, name = name.partition(".")
            wire.append(len(label))
            wire += label.encode()
        wire.append(0)

    def add(self, record: str, section: int = 1, rclass: int = 1) -> None:
        """Appends a record in zone-file form. Sections are numbered from 1, and come in order."""
        wire = self.wire
        owner, ttl, _, rtype, data = record.split(" ", 4)
        self._name(owner)
        wire += struct.pack("!HHIH", TYPES[rtype], rclass, int(ttl), 0)
        start, fields = len(wire), data.split()
        if rtype in ("A", "AAAA"):
            wire += socket.inet_pton(socket.AF_INET if rtype == "A" else socket.AF_INET6, data)
        elif rtype == "TXT":
            wire += bytes([len(data) - 2]) + data[1:-1].encode()
        elif rtype == "SOA":
            self._name(fields[0])
            self._name(fields[1])
            wire += struct.pack("!5I", *map(int, fields[2:]))
        else:
            wire += struct.pack(f"!{len(fields) - 1}H", *map(int, fields[:-1]))
            self._name(fields[-1], compress=rtype != "SRV")
        struct.pack_into("!H", wire, start - 2, len(wire) - start)
        self.counts[section] += 1

    def add_edns(self) -> None:
        self.wire += struct.pack("!BHHIH", 0, 41, 1232, 0, 0)
        self.counts[3] += 1

    def finish(self, flags: int = ANSWER) -> bytes:
        struct.pack_into("!6H", self.wire, 0, 1, flags, *self.counts)
        return bytes(self.wire)


def question(name: str, qtype: int, flags: int = 0) -> bytes:
    return Message(name, qtype).finish(flags)


def _after_name(message: bytes, at: int) -> int:
    while 0 < message[at] < 0xC0:
        at += message[at] + 1
    return at + (2 if message[at] else 1)


def type_asked(query: bytes) -> int:
    return int(struct.unpack_from("!H", query, _after_name(query, HEADER_BYTES))[0])


def records_in(reply: bytes) -> list[tuple[int, int, bytes]]:
    """The type, TTL and data of each record, in any section."""
    records, at = [], _after_name(reply, HEADER_BYTES) + 4
    while at < len(reply):
        at = _after_name(reply, at)
        kind, _, ttl, size = struct.unpack_from("!HHIH", reply, at)
        records.append((kind, ttl, reply[at + 10 : at + 10 + size]))
        at += 10 + size
    return records


def serial_in(reply: bytes) -> int:
    """The serial in the answer to an SOA question, or 0."""
    if reply[6:8] != b"\0\1":
        return 0
    data = _after_name(reply, _after_name(reply, HEADER_BYTES) + 4) + 10
    return int(struct.unpack_from("!I", reply, _after_name(reply, _after_name(reply, data)))[0])
