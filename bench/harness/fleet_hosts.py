"""A fleet's hosts. They know every version of every zone, and check each answer and ticket."""

import http.client
import json
import random
import re
import socket
import ssl
import urllib.parse
import urllib.request
from bisect import bisect_right
from typing import Any

from harness import wire
from harness.lab import fetch
from harness.machine import Failure

EDITS_A_CALL = 500
REFUSED = 5


class Web:
    """Calls a lab's gateways, which on several hosts serve HTTP under the lab's own certificate."""

    def __init__(self, endpoints: Any) -> None:
        self.token = endpoints["token"]
        self.tls = ssl.create_default_context(cadata=endpoints.get("certificate"))
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)
        )

    def text(self, url: str) -> str:
        return fetch(self.opener, url, None, "", 30).decode()

    def get(self, url: str) -> Any:
        return json.loads(self.text(url))

    def as_operator(self, url: str, body: bytes | None = None) -> Any:
        return json.loads(fetch(self.opener, url, body, self.token, 90))


class OneConnection(Web):
    """Keeps its connection to one gateway, so that no handshake is timed."""

    def __init__(self, endpoints: Any, url: str) -> None:
        super().__init__(endpoints)
        scheme, _, host = url.partition("://")
        self.connection = (
            http.client.HTTPSConnection(host, timeout=90, context=self.tls)
            if scheme == "https"
            else http.client.HTTPConnection(host, timeout=90)
        )
        self.connection.connect()

    def as_operator(self, url: str, body: bytes | None = None) -> Any:
        path = urllib.parse.urlsplit(url).path
        self.connection.request("POST", path, body, {"Authorization": f"Bearer {self.token}"})
        reply = self.connection.getresponse()
        if reply.status != 200:
            raise Failure(f"{url}: {reply.status} {reply.read()[:500]!r}")
        return json.load(reply)


class Zone:
    """For each host, its address from each serial on."""

    def __init__(self, apex: str, names: int, draw: random.Random) -> None:
        self.apex, self.draw, self.serial = apex, draw, 1
        self.hosts = [[(1, self._address())] for _ in range(names)]

    def _address(self) -> str:
        parts = (self.serial >> 8 & 255, self.serial & 255, *self.draw.randbytes(2))
        return ".".join(map(str, parts))

    def any_host(self) -> int:
        """A few hosts are far busier than the rest."""
        return int((len(self.hosts) + 1) ** self.draw.random()) - 1

    def record(self, host: int, serial: int) -> str:
        versions = self.hosts[host]
        _, address = versions[bisect_right(versions, serial, key=lambda each: each[0]) - 1]
        return f"h{host}.{self.apex} 300 IN A {address}"

    def text(self) -> str:
        head = f"$ORIGIN {self.apex}\n@ 300 SOA ns root 1 60 60 60 60\n@ 300 NS ns.example.\n"
        return head + "".join(f"{self.record(host, 1)}\n" for host in range(len(self.hosts)))

    def edit(self, web: Web, url: str, count: int = 1) -> None:
        for done in range(0, count, EDITS_A_CALL):
            lines = [self._next_edit() for _ in range(min(EDITS_A_CALL, count - done))]
            reply = web.as_operator(f"{url}/v1/updates", "".join(lines).encode())
            if reply["serials"] != {self.apex: self.serial}:
                raise Failure(f"{self.apex} should be at {self.serial}: {reply}")

    def _next_edit(self) -> str:
        host = self.any_host()
        self.serial += 1
        self.hosts[host].append((self.serial, self._address()))
        old, new = (self.record(host, self.serial - back) for back in (1, 0))
        return json.dumps({"zone": self.apex, "delete": [old], "add": [new]}) + "\n"


class Host:
    """A client of one gateway. It asks one thing at a time, so its serials must never go back."""

    def __init__(self, island: str, dns: str, url: str, web: Web) -> None:
        self.island, self.url, self.web = island, url, web
        name, _, port = dns.rpartition(":")
        self.address = socket.gethostbyname(name), int(port)
        self.serials: dict[str, int] = {}
        self.pending: dict[str, tuple[Zone, int]] = {}
        self.answers = self.tickets = self.refusals = 0
        self.faults: list[str] = []

    def hear(self, zone: Zone, host: int, reply: bytes) -> int:
        """The serial of a DNS answer, 0 for a ticket, or -1 if the gateway cannot answer now."""
        if ticket := re.search(rb"pending ticket=([^ ]+)", reply):
            self.pending[ticket[1].decode()] = zone, host
            return 0
        if reply[3] & 15 == REFUSED:
            self.refusals += 1
            return -1
        serial, records = 0, []
        for kind, ttl, data in wire.records_in(reply):
            if kind == wire.TYPES["SOA"]:
                serial = int.from_bytes(data[-20:-16])
            elif kind == wire.TYPES["A"]:
                records.append(f"h{host}.{zone.apex} {ttl} IN A {socket.inet_ntoa(data)}")
        return self._judge(zone, host, {"serial": serial, "records": records})

    def is_answered(self) -> bool:
        """Reads the inbox, in which each ticket must come once."""
        for answer in self.web.get(f"{self.url}/v1/inbox?after={self.tickets}")["answers"]:
            self.tickets += 1
            asked = self.pending.pop(answer["ticket"], None)
            if asked is None or answer["seq"] != self.tickets:
                self.faults.append(f"{self.island}'s inbox has {answer} out of turn")
            else:
                self._judge(*asked, answer)
        return not self.pending

    def _judge(self, zone: Zone, host: int, answer: Any) -> int:
        self.answers += 1
        serial = int(answer.get("serial", 0))
        records = [" ".join(each.split()) for each in answer.get("records", [])]
        if not self.serials.get(zone.apex, 1) <= serial <= zone.serial:
            self.faults.append(f"{self.island} shows a serial out of order: {answer}")
        elif records != [zone.record(host, serial)]:
            self.faults.append(f"{self.island} has a wrong answer for h{host}: {answer}")
        self.serials[zone.apex] = serial
        return serial
