"""What the scripts about memory share: lone gateways that are told the size of their machine, and two of them with a link."""
import sys

import base64
import binascii
import concurrent.futures
import hashlib
import http.client
import json
import random
import resource
import socket  # noqa: F401
import struct  # noqa: F401
from rig import *

CONTROL = "--control" in sys.argv
# The packaged service's limit on open files.
resource.setrlimit(
    resource.RLIMIT_NOFILE, (min(65536, resource.getrlimit(resource.RLIMIT_NOFILE)[1]),) * 2
)


def boot(name, ip, mib, seconds=90):
    """Starts a gateway as on a machine with so much memory."""
    os.environ["INTERISLAND_JAVA_OPTIONS"] = f"-XX:MaxRAM={mib}m"
    node = start(name, ip, seconds)
    del os.environ["INTERISLAND_JAVA_OPTIONS"]
    node.name, node.ip, node.mib = name, ip, mib
    return node


def setting(name, line):
    path = pathlib.Path(f"{name}/{name}-1.toml")
    path.write_text(line + "\n" + path.read_text())


def lone(mib, zones={"earth.": ""}, settings=(), more=""):
    init("earth", 1, EARTH, zones, more)
    for line in settings:
        setting("earth", line)
    form("earth")
    node = boot("earth", EARTH, mib)
    assert node.up and wait(lambda: call(node, "GET", "/healthz")[0] == 200), log(node)
    return node


def pair(
    mib,
    zones={"earth.": ""},
    replicate="'earth.,*.earth.'",
    earth_mib=4096,
    rate=100_000_000,
    delay=0.05,
    earth_more="",
):
    """Earth on a large machine and Mars on a small one, with a link that is always open."""
    init("earth", 1, EARTH, zones, f"--neighbour mars={MARS}:4556 {earth_more}")
    init(
        "mars",
        4,
        MARS,
        {"mars.": ""},
        f"--neighbour earth={EARTH}:4556" + (f" --replicate {replicate}" if replicate else ""),
    )
    federation = (
        open("earth/party.toml").read()
        + "authority = true\n" * ("authority" not in open("earth/party.toml").read())
        + open("mars/party.toml").read()
        + (
            '\n[[contacts]]\nfrom="earth"\nto="mars"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2020-01-02T00:00:00Z\n'
            f"every_s=86400\nbits_per_s={rate}\ndelay_s={delay}\n"
        )
    )
    for name in ("earth", "mars"):
        open(f"{name}/federation.toml", "w").write(federation)
        form(name)
    earth, mars = boot("earth", EARTH, earth_mib), boot("mars", MARS, mib)
    assert earth.up and mars.up, sh("tail earth.log mars.log")
    assert wait(lambda: call(earth, "GET", "/healthz")[0] == 200)
    return earth, mars


def call(node, method, path, body=None, seconds=120, **headers):
    connection = http.client.HTTPConnection(node.ip, 8053, timeout=seconds)
    token = open(f"{node.name}/operator.token").read().strip()
    try:
        connection.request(
            method,
            path,
            body,
            {"Authorization": "Bearer " + token}
            | {k.replace("_", "-"): v for k, v in headers.items()},
        )
        reply = connection.getresponse()
        return reply.status, reply.read().decode(errors="replace")
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


def update(node, zone, add=(), delete=()):
    return call(
        node,
        "POST",
        "/v1/updates",
        json.dumps({"zone": zone, "delete": list(delete), "add": list(add)}) + "\n",
    )


def log(node):
    return pathlib.Path(f"{node.name}.log").read_text(errors="replace")


def last_words(node):
    return log(node).strip().splitlines()[-1][:200]


def peak(node):
    """The most memory that the process has had, in MiB."""
    found = (
        re.search(r"VmHWM:\s+(\d+)", pathlib.Path(f"/proc/{node.pid}/status").read_text())
        if node.poll() is None
        else None
    )
    return int(found[1]) // 1024 if found else None


def serves_own(node):
    return node.poll() is None and wait(
        lambda: ask(node.ip, f"ns.{node.name}.", timeout=1).answer, 5
    )


def restarts(node, times=2, seconds=15):
    """Starts a dead gateway again, as its service would. Gives the last process, and how many of the starts died too."""
    died = 0
    while node.poll() is not None and died < times:
        node = boot(node.name, node.ip, node.mib, 60)
        died += wait(lambda: node.poll() is not None, seconds)
    return node, died


def cbor(major, value):
    for mark, size in ((24, 1), (25, 2), (26, 4), (27, 8)):
        if 24 <= value < 1 << 8 * size:
            return bytes([major << 5 | mark]) + value.to_bytes(size, "big")
    return bytes([major << 5 | value])


def endpoint(what):
    """A node number, or the text of an endpoint in the dtn scheme."""
    return (
        b"\x82\x01" + cbor(3, len(what)) + what
        if isinstance(what, bytes)
        else b"\x82\x02\x82" + cbor(0, what) + b"\x01"
    )


def bundle(source, destination, payload, sequence=0, fragment=(), blocks=b""):
    """A bundle of version 7. `fragment` is its offset and the whole payload's length."""

    def numbers(*values):
        return b"".join(cbor(0, value) for value in values)

    primary = (
        cbor(4, 9 + len(fragment))
        + numbers(7, 1 if fragment else 0, 1)
        + endpoint(destination)
        + endpoint(source)
        + b"\x82\x01\x00\x82"
        + numbers(int(time.time() - 946_684_800) * 1000, sequence, 86_400_000, *fragment)
        + b"\x42"
    )

    def mirror(value, bits):
        return int(f"{value:0{bits}b}"[::-1], 2)

    crc = (
        mirror(
            binascii.crc_hqx(
                (primary + b"\0\0").translate(bytes(mirror(b, 8) for b in range(256))), 0xFFFF
            ),
            16,
        )
        ^ 0xFFFF
    )
    return (
        b"\x9f"
        + primary
        + crc.to_bytes(2, "big")
        + blocks
        + b"\x85\x01\x01\x00\x00"
        + cbor(2, len(payload))
        + payload
        + b"\xff"
    )


def signed_zone(origin, names, version=1, iterations=0, salt="-"):
    """A zone file with the records that ECDSA and NSEC3 give it. Gateways verify nothing, so the signatures are random bytes."""
    chance, labels = random.Random(version), origin.count(".")

    def signature(covered, below=1):
        return f"RRSIG {covered} 13 {labels + below} 300 2037010{version}000000 20260101000000 1234 {origin} {base64.b64encode(chance.randbytes(64)).decode()}"

    lines = [
        HEAD.format(origin, version),
        f"@ DNSKEY 257 3 13 {'A' * 86}==",
        f"@ NSEC3PARAM 1 0 {iterations} {salt}",
        f"ns {signature('A')}",
    ]
    lines += [f"@ {signature(covered, 0)}" for covered in ("SOA", "NS", "DNSKEY", "NSEC3PARAM")]

    def hashed(name):
        digest = b"".join(bytes([len(label)]) + label.encode() for label in name.split("."))
        for _ in range(iterations + 1):
            digest = hashlib.sha1(digest + bytes.fromhex(salt.strip("-"))).digest()
        return base64.b32hexencode(digest).decode()

    chain = sorted(map(hashed, [origin, "ns." + origin, *(f"h{i}.{origin}" for i in range(names))]))
    for i in range(names):
        lines += [f"h{i} A 10.{i >> 16}.{i >> 8 & 255}.{i & 255}", f"h{i} {signature('A')}"]
    for owner, following in zip(chain, chain[1:] + chain[:1]):
        lines += [
            f"{owner} NSEC3 1 0 {iterations} {salt} {following} A RRSIG",
            f"{owner} {signature('NSEC3')}",
        ]
    pathlib.Path(origin + "zone").write_text("\n".join(lines) + "\n")
    return origin + "zone"


def at_once(count, work):
    """Runs work(0) to work(count - 1), each on a thread of its own."""
    with concurrent.futures.ThreadPoolExecutor(count) as threads:
        return list(threads.map(work, range(count)))
