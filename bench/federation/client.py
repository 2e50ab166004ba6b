"""One island's client. It asks one thing at a time, so its serials must never go back."""

import http.client
import json
import random
import secrets
import socket
import ssl
import time
from argparse import Namespace
from collections import Counter
from typing import Any

import model

SILENCE_S = 0.2
HTTP_TIMEOUT_S = 10
NAMES = 100


def updates_of(island: str, options: Namespace) -> int:
    return int(options.seconds / (options.earth_pause if island == "earth" else options.pause))


def more_of(island: str, options: Namespace) -> int:
    return int(options.earth_more) if island == "earth" else 0


class Client:
    def __init__(
        self, island: str, endpoints: dict[str, Any], tls: ssl.SSLContext, options: Namespace
    ) -> None:
        self.island, self.options, self.tls = island, options, tls
        self.nodes = [node for node in endpoints["nodes"] if node["island"] == island]
        self.islands = sorted({node["island"] for node in endpoints["nodes"]})
        self.is_outpost = island.startswith("outpost")
        self.whole = ["earth", island] if self.is_outpost else self.islands
        self.headers = {
            "Authorization": f"Bearer {endpoints['token']}",
            "Requester": secrets.token_hex(16),
        }
        self.random = random.Random(island)
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.settimeout(SILENCE_S)
        self.saved = 0
        self.seen: dict[str, int] = {}
        self.tickets: dict[str, tuple[str, str]] = {}
        self.counts: Counter[str] = Counter()
        self.latencies: list[tuple[float, float]] = []
        self.faults: list[str] = []
        self.owed = ""

    def run(self, start: float) -> None:
        """Looks up, updates and misses for the run's length, then waits for all that is owed."""
        options = self.options
        total = updates_of(self.island, options)
        misses = options.misses if self.is_outpost else 0
        phase = self.random.random()
        while (elapsed := time.time() - start) < options.seconds + options.settle:
            done = elapsed / options.seconds
            if self.saved < total and done * total >= self.saved + phase:
                self.update()
            elif len(self.tickets) < misses and 2 * done * misses >= len(self.tickets) + phase:
                self.miss()
            elif done < 1:
                self.look_up_any(elapsed)
                time.sleep(self.random.expovariate(options.rate))
            elif owed := self.first_owed():
                self.owed = owed
                time.sleep(5)
            else:
                self.owed = ""
                self.counts["settled_s"] = int(time.time() - start - options.seconds)
                return
        self.owed = self.owed or "its own updates or misses"

    def call(self, node: dict[str, str], path: str, body: bytes | None = None) -> Any:
        """The reply's JSON, or None if the node cannot act."""
        scheme, _, host = node["http"].partition("://")
        connection = (
            http.client.HTTPSConnection(host, timeout=HTTP_TIMEOUT_S, context=self.tls)
            if scheme == "https"
            else http.client.HTTPConnection(host, timeout=HTTP_TIMEOUT_S)
        )
        try:
            connection.request("POST" if body else "GET", path, body, self.headers)
            reply = connection.getresponse()
            if reply.status in (200, 202):
                return json.load(reply)
            if reply.status != 503:
                self.faults.append(f"{node['name']} {path}: {reply.status} {reply.read()!r}")
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        self.counts["http_retries"] += 1
        time.sleep(SILENCE_S)
        return None

    def update(self) -> None:
        body = model.transaction(self.island, self.saved + 1, more_of(self.island, self.options))
        if reply := self.call(self.random.choice(self.nodes), "/v1/updates", body):
            self.saved += 1
            self.counts["updates"] += 1
            if reply["serials"] != {f"{self.island}.": self.saved + 1}:
                self.faults.append(f"{self.island}: update {self.saved} gave {reply}")
            self.seen[self.island] = self.saved + 1

    def miss(self) -> None:
        """A question whose reply was lost is asked again, or its ticket would be a stranger."""
        others = [each for each in self.islands if each not in self.whole]
        origin = random.Random(f"{self.island} {self.counts['misses']}").choice(others)
        label = f"host{len(self.tickets) * 3}"
        if reply := self.call(self.random.choice(self.nodes), f"/v1/lookup?name={label}.{origin}."):
            self.counts["misses"] += 1
            if reply["status"] == "pending":
                self.tickets[reply["ticket"]] = (label, origin)
                self.counts["tickets"] += 1
            else:
                self.judge_json(label, origin, reply)

    def look_up_any(self, elapsed: float) -> None:
        if self.tickets and self.random.random() < 0.1:
            label, origin = self.random.choice(list(self.tickets.values()))
        else:
            origin = self.random.choice(["earth", self.random.choice(self.whole)])
            near = max(1, self.seen.get(origin, 1) + self.random.randint(-3, 2))
            label = self.random.choice([f"new{near}", f"host{(near - 1) % NAMES}"])
        began = time.perf_counter()
        order = self.random.sample(self.nodes, len(self.nodes))
        answered = any(self.look_up(node, label, origin) for node in order * 2)
        self.counts["lookups" if answered else "unanswered"] += 1
        if origin in self.whole:
            self.latencies.append((elapsed, time.perf_counter() - began))

    def look_up(self, node: dict[str, str], label: str, origin: str) -> bool:
        query = model.question(self.random.getrandbits(16), f"{label}.{origin}.")
        host, _, port = node["dns"].rpartition(":")
        try:
            self.socket.sendto(query, (host, int(port)))
            while (reply := self.socket.recv(1500))[:2] + reply[12 : len(query)] != (
                query[:2] + query[12:]
            ):
                pass
        except OSError:
            return False
        answer = model.read(reply)
        if answer.rcode not in (model.NOERROR, model.NXDOMAIN):
            return origin not in self.whole and b"pending ticket=" in reply
        self.judge(label, origin, answer)
        return True

    def judge_json(self, label: str, origin: str, reply: dict[str, Any]) -> None:
        rcode = {"ok": model.NOERROR, "nxdomain": model.NXDOMAIN}.get(reply["status"], -1)
        addresses = [record.split()[-1] for record in reply.get("records", [])]
        self.judge(label, origin, model.Answer(rcode, reply.get("serial") or 0, addresses))

    def judge(self, label: str, origin: str, answer: model.Answer) -> None:
        self.counts["checked"] += 1
        least, most = self.seen.get(origin, 1), updates_of(origin, self.options) + 1
        if answer != model.expected(label, answer.serial) or not least <= answer.serial <= most:
            self.faults.append(f"{self.island}: {label}.{origin} gave {answer} after {least}")
        self.seen[origin] = max(least, answer.serial)

    def first_owed(self) -> str:
        """Empty once every node has every last serial, and every ticket is answered once."""
        last = {origin: updates_of(origin, self.options) + 1 for origin in self.islands}
        for node in self.nodes:
            status = self.call(node, "/v1/status")
            if not status:
                return f"{node['name']} does not answer"
            serials = {zone["zone"]: zone["serial"] for zone in status["zones"]}
            behind = [each for each in self.whole if serials.get(f"{each}.") != last[each]]
            if behind:
                return f"{node['name']} lacks the last serial of {len(behind)}: {behind[:3]}"
            self.counts["alarms"] = len(status["alarms"])
        inbox = self.call(self.random.choice(self.nodes), "/v1/inbox?after=0")
        if not inbox or len(inbox["answers"]) < len(self.tickets):
            return f"{self.island} has tickets pending"
        if sorted(answer["ticket"] for answer in inbox["answers"]) != sorted(self.tickets):
            self.faults.append(f"{self.island}: the inbox {inbox} is not {self.tickets}")
            return ""
        for answer in inbox["answers"]:
            self.judge_json(*self.tickets[answer["ticket"]], answer)
        self.counts["tickets_answered"] = len(self.tickets)
        for node in self.nodes:
            for origin in self.whole:
                for k in range(1, last[origin]):
                    label = self.random.choice(model.added(k, more_of(origin, self.options)))
                    if not any(self.look_up(node, label, origin) for _ in range(5)):
                        return f"{node['name']} does not answer"
        return ""
