"""Islands of one or more gateways, each told the size of its machine, for the scripts about limits of size."""
import sys
from rig import *
import base64  # noqa: F401
import collections  # noqa: F401
import concurrent.futures
import http.client
import json
import random  # noqa: F401
import resource
import socket  # noqa: F401
import struct  # noqa: F401
import threading  # noqa: F401

CONTROL = "--control" in sys.argv
resource.setrlimit(
    resource.RLIMIT_NOFILE, (min(65536, resource.getrlimit(resource.RLIMIT_NOFILE)[1]),) * 2
)
BEGAN, ISLANDS = time.monotonic(), {}


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.0f}]", *(str(each)[:700] for each in words), flush=True)


class Node:
    def __init__(self, island, name, ip, mib):
        self.island, self.name, self.ip, self.mib, self.process = island, name, ip, mib, None

    def start(self):
        self.process = bg(
            f"env INTERISLAND_JAVA_OPTIONS=-XX:MaxRAM={self.mib}m {II} node {self.island}/{self.name}.toml",
            self.name + ".log",
        )

    def kill(self):
        self.process.kill()
        self.process.wait()

    def runs(self):
        return self.process.poll() is None

    def call(self, method, path, body=None, seconds=300, source=None, **headers):
        connection = http.client.HTTPConnection(
            self.ip, 8053, timeout=seconds, source_address=source and (source, 0)
        )
        try:
            connection.request(
                method,
                path,
                body,
                headers
                | {
                    "Authorization": "Bearer "
                    + open(f"{self.island}/operator.token").read().strip()
                },
            )
            reply = connection.getresponse()
            return reply.status, reply.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def update(self, zone, add=(), delete=()):
        return self.call(
            "POST",
            "/v1/updates",
            json.dumps({"zone": zone, "delete": list(delete), "add": list(add)}) + "\n",
        )

    def order(self, words, seconds=600):
        return sh(
            f"{II} {words} --server http://{self.ip}:8053 --token-file {self.island}/operator.token",
            seconds,
        )

    def healthy(self):
        return self.call("GET", "/healthz", seconds=2)[0] == 200

    def status(self):
        code, text = self.call("GET", "/v1/status", seconds=60)
        return (
            json.loads(text)
            if code == 200
            else {
                "role": "?",
                "alarms": [{"kind": f"no status: {code} {text}", "cause": ""}],
                "zones": [],
            }
        )

    def alarms(self):
        return sorted({(each["kind"], each["cause"][:200]) for each in self.status()["alarms"]})[:5]

    def look(self, name, rtype="A"):
        code, text = self.call("GET", f"/v1/lookup?name={name}&type={rtype}", seconds=10)
        return json.loads(text) if code else {"error": text}

    def log(self, lines=6):
        return "\n".join(
            line[:260]
            for line in pathlib.Path(self.name + ".log")
            .read_text(errors="replace")
            .splitlines()[-lines:]
        )

    def peak(self):
        return (
            int(
                re.search(
                    r"VmHWM:\s+(\d+)", pathlib.Path(f"/proc/{self.process.pid}/status").read_text()
                )[1]
            )
            // 1024
            if self.runs()
            else "ENDED"
        )


def islands(links=(), bits=200_000_000, edit=lambda: None, **wanted):
    """Each is NAME=(gateways, MiB, zones, options of init). Gives each island's list of running nodes."""
    for number, (name, (count, mib, *_)) in enumerate(wanted.items(), 1):
        ISLANDS[name] = [
            Node(name, f"{name}-{n}", f"127.0.{number}.{n}", mib) for n in range(1, count + 1)
        ]
    for number, (name, (_, _, zones, more)) in enumerate(wanted.items(), 1):
        near = [each[1 - each.index(name)] for each in links if name in each]
        init(
            name,
            number,
            ",".join(node.ip for node in ISLANDS[name]),
            zones,
            more
            + "".join(
                f" --neighbour {other}=" + ",".join(node.ip + ":4556" for node in ISLANDS[other])
                for other in near
            ),
        )
    text = "".join(open(f"{name}/party.toml").read() + "\n" for name in wanted) + "".join(
        f'\n[[contacts]]\nfrom="{a}"\nto="{b}"\nboth_ways=true\nstart=2020-01-01T00:00:00Z\nend=2120-01-01T00:00:00Z\nbits_per_s={bits}\ndelay_s=0.05\n'
        for a, b in links
    )
    for name in wanted:
        open(f"{name}/federation.toml", "w").write(text)
    edit()
    for name in wanted:
        epoch = ""
        for node in ISLANDS[name]:
            said = sh(f"{II} form {name}/{node.name}.toml {epoch}", 900)
            assert "rror" not in said, said
            epoch = epoch or "".join(re.findall(r"--epoch \d+", said)[:1])
            node.start()
    assert wait(lambda: all(node.healthy() for name in wanted for node in ISLANDS[name]), 240), sh(
        "tail *.log"
    )
    return [ISLANDS[name] for name in wanted]


def cut():
    must(
        "nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in udp dport 4556 drop'"
    )


def mend():
    must("nft delete table ip cut")


def leader(nodes):
    return next(
        (node for node in nodes if node.runs() and node.status()["role"] == "leader"), nodes[0]
    )


def report():
    for nodes in ISLANDS.values():
        for node in nodes:
            say(node.name, "peak", node.peak(), node.alarms() if node.runs() else "")
            print(node.log(), flush=True)


def at_once(count, work):
    with concurrent.futures.ThreadPoolExecutor(count) as threads:
        return list(threads.map(work, range(count)))


def many_zones(count):
    """Writes so many zones of one name. Gives the edit that puts them into Earth's config."""
    os.makedirs("zs")
    must("mount -t tmpfs -o nr_inodes=0 none zs")
    for n in range(count):
        open(f"zs/c{n}.zone", "w").write(
            f"c{n}.earth. 300 SOA ns.earth. a.earth. 1 3600 600 86400 300\nc{n}.earth. 300 NS ns.earth.\n"
        )

    def edit():
        path = pathlib.Path("earth/earth-1.toml")
        text, found = re.subn(r"(?m)^zones = \[", f'zones = ["{D}/zs", ', path.read_text())
        assert found, text
        path.write_text(text)

    return edit
