"""The DNS wire format, by hand: a run has millions of messages, and dnspython would take most of
its time."""

import socket
import struct
from collections import defaultdict

Sets = dict[tuple[str, str], list[str]]
TYPES = {
    "A": 1,
    "CNAME": 5,
    "SOA": 6,
    "MX": 15,
    "TXT": 16,
    "AAAA": 28,
    "SRV": 33,
    "OPT": 41,
    "TLSA": 52,
}
KINDS = {number: kind for kind, number in TYPES.items()}
# How many 16-bit numbers come before the target.
FAMILIES = {"A": socket.AF_INET, "AAAA": socket.AF_INET6}
NUMBERS = {"CNAME": 0, "MX": 1, "SRV": 3}


def pack_name(name: str) -> bytes:
    return (
        b"".join(bytes([len(label)]) + label.encode() for label in name.split(".") if label) + b"\0"
    )


def read_name(wire: bytes, at: int) -> tuple[str, int]:
    labels = ""
    while 0 < wire[at] < 192:
        labels += wire[at + 1 : at + 1 + wire[at]].decode().lower() + "."
        at += 1 + wire[at]
    return (
        (labels + read_name(wire, (wire[at] & 63) << 8 | wire[at + 1])[0], at + 2)
        if wire[at]
        else (labels, at + 1)
    )


def pack_record(name: str, kind: str, value: str) -> bytes:
    if kind == "A":
        data = socket.inet_aton(value)
    elif kind == "TXT":
        data = b"".join(
            bytes([len(value[at : at + 255])]) + value[at : at + 255].encode()
            for at in range(0, len(value), 255)
        )
    elif kind == "SOA":
        data = pack_name("ns.example.") * 2 + struct.pack(">5I", 1, 3600, 600, 2419200, 300)
    else:
        data = b"".join(
            struct.pack(">H", int(number)) for number in value.split()[:-1]
        ) + pack_name(value.split()[-1])
    return pack_name(name) + struct.pack(">HHIH", TYPES[kind], 1, 300, len(data)) + data


def read_reply(wire: bytes) -> tuple[int, Sets, dict[str, int], set[int]]:
    """The rcode, the answer's sets, each zone's serial, and the Extended DNS Errors."""
    sets, serials, errors = defaultdict(list), {}, set()
    counts, at = struct.unpack_from(">3H", wire, 6), read_name(wire, 12)[1] + 4
    for number in range(sum(counts)):
        name, at = read_name(wire, at)
        kind, size = KINDS.get(wire[at] << 8 | wire[at + 1]), wire[at + 8] << 8 | wire[at + 9]
        start, at, value = at + 10, at + 10 + size, ""
        if kind == "SOA":
            serials[name] = struct.unpack_from(">I", wire, at - 20)[0]
        while kind == "OPT" and start < at:
            code, length = struct.unpack_from(">HH", wire, start)
            errors |= {wire[start + 5]} if code == 15 else set()
            start += 4 + length
        while kind == "TXT" and start < at:
            value, start = (
                value + wire[start + 1 : start + 1 + wire[start]].decode(),
                start + 1 + wire[start],
            )
        if kind in NUMBERS:
            value = " ".join(
                [
                    *map(str, struct.unpack_from(f">{NUMBERS[kind]}H", wire, start)),
                    read_name(wire, start + 2 * NUMBERS[kind])[0],
                ]
            )
        if kind in FAMILIES:
            value = socket.inet_ntop(FAMILIES[kind], wire[start:at])
        if number < counts[0]:
            sets[name, kind].append(value)
    return wire[3] & 15, sets, serials, errors
