"""Two islands and a stand-in for a bundle agent between them, set up as docs/guide/ion.md says for STCP or TCPCL.
The stand-in loses nothing. Like a real agent, it has one address for each node number."""

from rig import *
import itertools
import json
import queue
import random
import socket
import struct
import threading
import urllib.error
import urllib.request

EARTHS, M, AGENT = ["127.42.1.1", "127.42.1.2", "127.42.1.3"], "127.42.4.1", "127.42.2.1"


def item(data, at):
    """One CBOR item of a bundle, and where it ends."""
    major, n = data[at] >> 5, data[at] & 31
    at += 1
    if n >= 24:
        width = 1 << n - 24
        n, at = int.from_bytes(data[at : at + width], "big"), at + width
    if major in (2, 3):
        return data[at : at + n], at + n
    if major == 4:
        items = []
        for _ in range(n):
            one, at = item(data, at)
            items.append(one)
        return items, at
    return n, at


def destination(bundle):
    return item(bundle, 1)[0][3][1][0]


def spawn(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


class StcpAgent:
    def __init__(self, delay_s):
        self.delay_s = delay_s
        self.routes, self.queues, self.bytes = (
            {},
            {1: queue.Queue(), 4: queue.Queue()},
            {1: 0, 4: 0},
        )
        spawn(self.listen, socket.create_server((AGENT, 4456)))
        for number in self.queues:
            spawn(self.forward, number)

    def listen(self, server):
        while True:
            spawn(self.read, server.accept()[0])

    def keep(self, bundle):
        self.bytes[destination(bundle)] += len(bundle)
        self.queues[destination(bundle)].put((time.monotonic() + self.delay_s, bundle))

    def read(self, connection):
        stream = connection.makefile("rb")
        try:
            while len(head := stream.read(4)) == 4:
                if bundle := stream.read(struct.unpack("!I", head)[0]):
                    self.keep(bundle)
        except OSError:
            pass

    def forward(self, number):
        out = None
        while True:
            due, bundle = self.queues[number].get()
            time.sleep(max(0, due - time.monotonic()))
            while True:
                try:
                    out = out or self.dial(self.routes[number])
                    self.write(out, bundle)
                    break
                except (OSError, KeyError, struct.error):
                    out = None
                    time.sleep(0.1)

    def dial(self, ip):
        return socket.create_connection((ip, 4456))

    def write(self, out, bundle):
        out.sendall(struct.pack("!I", len(bundle)) + bundle)


class TcpclAgent(StcpAgent):
    """Takes bundles from every session, and sends each on the one that it has dialled, until that is acknowledged. No keepalives."""

    HELLO = b"dtn!\4\0"
    INIT = struct.pack("!BHQQH", 7, 0, 1 << 20, 1 << 20, 7) + b"ipn:2.0" + bytes(4)

    @staticmethod
    def take(stream, form):
        return struct.unpack(form, stream.read(struct.calcsize(form)))

    def read_init(self, stream):
        stream.read(self.take(stream, "!BHQQH")[-1])
        stream.read(self.take(stream, "!I")[0])

    def read(self, connection):
        stream, bundle = connection.makefile("rb"), b""
        try:
            stream.read(6)
            connection.sendall(self.HELLO)
            self.read_init(stream)
            connection.sendall(self.INIT)
            while self.take(stream, "!B") == (1,):
                flags, number = self.take(stream, "!BQ")
                if flags & 2:
                    bundle = b""
                    stream.read(self.take(stream, "!I")[0])
                bundle += stream.read(self.take(stream, "!Q")[0])
                connection.sendall(struct.pack("!BBQQ", 2, flags, number, len(bundle)))
                if flags & 1:
                    self.keep(bundle)
        except (OSError, struct.error):
            pass

    def dial(self, ip):
        connection = super().dial(ip)
        stream = connection.makefile("rb")
        connection.sendall(self.HELLO)
        stream.read(6)
        connection.sendall(self.INIT)
        self.read_init(stream)
        return connection, stream, itertools.count()

    def write(self, out, bundle):
        connection, stream, numbers = out
        connection.sendall(struct.pack("!BBQIQ", 1, 3, next(numbers), 0, len(bundle)) + bundle)
        self.take(stream, "!BBQQ")


def call(ip, path, body=None):
    token = open(f"{'mars' if ip == M else 'earth'}/operator.token").read().strip()
    request = urllib.request.Request(
        f"http://{ip}:8053{path}", body, {"Authorization": "Bearer " + token}
    )
    try:
        return json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60)
        )
    except urllib.error.HTTPError as error:
        return json.load(error)


def islands(address, listener, delay_s, earths=EARTHS):
    """Earth has these gateways, and Mars one. Both links are always open, at 2 Mbit/s, and Mars's has the delay."""
    rare = "".join(f"rare{i} A 192.0.2.7\n" for i in range(50))
    init(
        "earth",
        1,
        ",".join(earths),
        {"earth.": "", "far.earth.": rare},
        f"--replicate mars. --neighbour orbiter={AGENT}:4556",
    )
    init(
        "mars",
        4,
        M,
        {"mars.": "", "far.mars.": rare},
        f"--replicate earth. --neighbour orbiter={AGENT}:4556",
    )
    text = (
        open("earth/party.toml").read()
        + open("mars/party.toml").read()
        + '\n[parties.orbiter]\nnumber = 2\nkind = "agent"\n'
    )
    for name in ("earth", "mars"):
        a, b = (time.strftime("%FT%TZ", time.gmtime(time.time() + x)) for x in (-60, 30 * 86400))
        text += f'[[contacts]]\nfrom="{name}"\nto="orbiter"\nboth_ways=true\nstart={a}\nend={b}\nbits_per_s=2000000\ndelay_s={delay_s if name == "mars" else 0}\n'
    configs = {ip: f"earth/earth-{i + 1}.toml" for i, ip in enumerate(earths)} | {
        M: "mars/mars-1.toml"
    }
    for name in ("earth", "mars"):
        open(f"{name}/federation.toml", "w").write(text)
    for ip, path in configs.items():
        old = open(path).read()
        open(path, "w").write(
            listener.format(ip) + "\n" + old.replace(f'"{AGENT}:4556"', f'"{address}"')
        )
    form("mars")
    epoch = re.search(r"--epoch[ =](\d+)", sh(f"{II} form earth/earth-1.toml"))
    for i in range(2, len(earths) + 1):
        must(f"{II} form earth/earth-{i}.toml --epoch {epoch[1]} >/dev/null")
    nodes = {ip: bg(f"{II} node {path}", f"{ip}.log") for ip, path in configs.items()}
    assert wait(
        lambda: all(serial(ip, "earth.") == 1 for ip in earths) and serial(M, "mars.") == 1, 60
    ), sh("tail *.log")
    return nodes


def leader(among=EARTHS):
    found = []

    def look():
        found[:] = [ip for ip in among if call(ip, "/v1/status")["role"] == "leader"]
        return len(found) == 1

    assert wait(look, 30), "Earth has no leader"
    return found[0]


def edit(ip, count):
    """Adds so many names at Earth, of about 110 bytes each on the link, and gives the serial."""
    bits = random.Random(count).getrandbits

    def record():
        return f"h{bits(48):x}.earth. 300 IN TXT {bits(800):x}"

    lines = (
        json.dumps({"zone": "earth.", "add": [record() for _ in range(min(100, count))]}) + "\n"
        for _ in range(max(1, count // 100))
    )
    return call(ip, "/v1/updates", "".join(lines).encode())["serials"]["earth."]
