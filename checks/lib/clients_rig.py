"""A stand-in for a recursive resolver, and an island of three gateways."""
from rig import *
import json
import socket
import threading
import urllib.request
import dns.edns
import dns.rdatatype
import dns.rrset

RESOLVER = "127.0.9.1"


class Resolver:
    """Answers from `records`, which maps a name to its types and their data. `silent(name, type)` says which queries get no reply."""

    def __init__(self, ip=RESOLVER, ttl=5):
        self.records, self.ttl, self.asked, self.silent, self.failing = (
            {},
            ttl,
            [],
            lambda *_: False,
            lambda *_: False,
        )
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((ip, 53))
        threading.Thread(target=self.run, daemon=True).start()

    def run(self):
        while True:
            data, sender = self.socket.recvfrom(4096)
            query = dns.message.from_wire(data)
            name, rtype = query.question[0].name.to_text().lower(), dns.rdatatype.to_text(
                query.question[0].rdtype
            )
            self.asked.append((time.monotonic(), name, rtype))
            if self.silent(name, rtype):
                continue
            reply = dns.message.make_response(query, recursion_available=True)
            if self.failing(name, rtype):
                reply.set_rcode(dns.rcode.SERVFAIL)
            else:
                self.fill(reply, name, rtype)
            self.socket.sendto(reply.to_wire(), sender)

    def fill(self, reply, name, rtype):
        for _ in range(8):
            if "CNAME" not in self.records.get(name, {}):
                break
            reply.answer.append(
                dns.rrset.from_text(name, self.ttl, "IN", "CNAME", self.records[name]["CNAME"])
            )
            name = self.records[name]["CNAME"]
        if rtype in self.records.get(name, {}):
            reply.answer.append(
                dns.rrset.from_text(name, self.ttl, "IN", rtype, self.records[name][rtype])
            )
        else:
            reply.set_rcode(dns.rcode.NOERROR if name in self.records else dns.rcode.NXDOMAIN)
            reply.authority.append(
                dns.rrset.from_text(
                    "example.",
                    self.ttl,
                    "IN",
                    "SOA",
                    f"ns.example. admin.example. 1 60 60 60 {self.ttl}",
                )
            )


def addresses(ip, name, rtype="A"):
    return [
        r.to_text()
        for rrset in ask(ip, name, rtype).answer
        if rrset.rdtype == dns.rdatatype.from_text(rtype)
        for r in rrset
    ]


def errors(reply):
    return {int(o.code): o.text or "" for o in reply.options if isinstance(o, dns.edns.EDEOption)}


GATEWAYS = ["127.0.1.1", "127.0.1.2", "127.0.1.3"]


def launch(index):
    return bg(f"{II} node earth/earth-{index + 1}.toml", f"earth-{index + 1}.log")


def get(ip, path, seconds=2):
    return json.load(
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{ip}:8053{path}", timeout=seconds
        )
    )


def three(zones, more="", settings=""):
    """Starts an island of three gateways, and gives their processes."""
    init("earth", 1, ",".join(GATEWAYS), zones, more)
    epoch = ""
    for number in (1, 2, 3):
        path = f"earth/earth-{number}.toml"
        pathlib.Path(path).write_text(settings + open(path).read())
        out = sh(f"{II} form {path} {epoch}")
        epoch = epoch or re.search(r"--epoch \d+", out)[0]
    nodes = [launch(index) for index in range(3)]
    assert wait(lambda: all(get(ip, "/healthz") for ip in GATEWAYS), 90), sh(
        "tail -n 3 earth-?.log"
    )
    return nodes


def leader():
    found = []
    assert wait(
        lambda: [
            found.append(i)
            for i, ip in enumerate(GATEWAYS)
            if get(ip, "/v1/status")["role"] == "leader"
        ],
        20,
    ), "no leader"
    return found[-1]
