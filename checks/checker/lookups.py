"""Open-loop UDP lookups. Each is sent once, so that every node's silences show."""

import gc
import random
import select
import socket
import time

from checker import dns
from checker.record import LOOKUP_HEAD
from checker.site import Site
from checker.workload import BULK, HOT_NAMES, ISLANDS, ON_DEMAND, SHAPES, Workload

RATE_PER_PROCESS = 5000
SOCKETS = 8
LOOKUPS_PER_FILE = 100_000
MISS_SHARE = 0.01
EARTH_SHARE = 0.1
SHAPE_SHARE = 0.25

# These come on top of the rate.
HELLAS_SHARE = 0.05

# A reply is waited for this long, which is less than it takes for its ID to come round.
WAIT_S = 60

PLAIN = bytes.fromhex("01000001000000000000")
WITH_EDNS = bytes.fromhex("01000001000000000001")
OPT = bytes.fromhex("00002904d0000000000000")
ZONES = ["earth."] * 11 + ["tharsis."] * 7 + [ON_DEMAND, BULK]


def held_question(workload: Workload, chance: random.Random) -> tuple[str, str]:
    """A question whose answer is held, or soon will be: a host, an alias or the marks."""
    zone, draw = chance.choice(ZONES), chance.random()
    if workload.wide and zone != BULK and chance.random() < SHAPE_SHARE:
        return f"{chance.choice(['in', 'p', 'q'])}.s{chance.randrange(SHAPES)}.{zone}", "A"
    hot = zone == ON_DEMAND or (draw < 0.7 and zone != BULK)
    number = int(chance.random() * (HOT_NAMES if hot else workload.size(zone)))
    if draw < 0.02:
        return f"log.{zone}", "TXT"
    if draw < 0.1:
        across = zone == "tharsis." and number % 2
        return f"{'x' if across else 'c'}{number % HOT_NAMES}.{zone}", "A"
    return f"h{number}.{zone}", "A" if chance.random() < 0.9 else "TXT"


def new_question(number: float, chance: random.Random) -> tuple[str, str]:
    """One of the names that are new about now. Several hosts ask for each, on several nodes."""
    return f"h{HOT_NAMES + int(number + chance.random() * 20)}.{ON_DEMAND}", "A"


class Asker:
    def __init__(self, site: Site, index: int, rate: float, total_rate: float) -> None:
        self.site, self.index, self.rate = site, index, rate
        self.new_names_per_s = total_rate * MISS_SHARE / 2
        self.chance = site.random(f"lookups {index}")
        self.addresses = [site.dns[node] for node in site.nodes]
        self.earth, self.hellas, self.tharsis = (
            [site.nodes.index(node) for node in site.of(island)] for island in ISLANDS
        )
        self.sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(SOCKETS)]
        for each in self.sockets:
            each.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.waiting: dict[tuple[socket.socket, bytes], tuple[float, int, bytes]] = {}
        self.asked = self.written = 0
        self.file, self.events = self._next_file(), site.events(f"strays-{index}")

    def run(self) -> None:
        gc.disable()
        due = sweep = time.monotonic()
        while not self.site.stop_asking.value:
            now = time.monotonic()
            for _ in range(64):
                if due > now:
                    break
                self._ask(now)
                due += self.chance.expovariate(self.rate)
            self._receive(max(0, due - time.monotonic()))
            if now > sweep:
                self._give_up(now - WAIT_S)
                sweep = now + 1
        while self._receive(0.5):
            pass
        self._give_up(time.monotonic())
        self.file.close()

    def _ask(self, now: float) -> None:
        chance, draw = self.chance, self.chance.random()
        if draw < MISS_SHARE:
            name, kind = new_question((now - self.site.started) * self.new_names_per_s, chance)
        else:
            name, kind = held_question(self.site.workload, chance)
        node = chance.choice(self.earth if draw > 1 - EARTH_SHARE else self.tharsis)
        question = dns.question(name, kind)
        self._send(node, question)
        if 1 - draw < HELLAS_SHARE:
            self._send(self.hellas[0], question)

    def _send(self, node: int, question: bytes) -> None:
        self.asked += 1
        via, number = self.sockets[self.asked % SOCKETS], (self.asked // SOCKETS % 65536).to_bytes(
            2
        )
        query = WITH_EDNS + question + OPT if self.asked % 3 else PLAIN + question
        self.waiting[via, number] = time.monotonic(), node, question
        via.sendto(number + query, self.addresses[node])

    def _receive(self, wait_s: float) -> bool:
        ready = select.select(self.sockets, [], [], wait_s)[0]
        for via in ready:
            try:
                while True:
                    reply, source = via.recvfrom(2048, socket.MSG_DONTWAIT)
                    self._take((via, reply[:2]), reply, source)
            except BlockingIOError:
                pass
        return bool(ready)

    def _take(self, key: tuple[socket.socket, bytes], reply: bytes, source: tuple) -> None:
        """Like a stock resolver, takes a reply only from the address that was asked."""
        if key not in self.waiting:
            return
        sent, node, _ = self.waiting[key]
        if source == self.addresses[node]:
            self._write(*self.waiting.pop(key), time.monotonic(), reply)
        else:
            self.events.add("stray", node=self.site.nodes[node], sent=sent, source=source)

    def _give_up(self, before: float) -> None:
        for key, asked in list(self.waiting.items()):
            if asked[0] > before:
                return
            self._write(*self.waiting.pop(key), 0, b"")

    def _write(self, sent: float, node: int, question: bytes, got: float, reply: bytes) -> None:
        head = LOOKUP_HEAD.pack(sent, got, node, len(question), len(reply))
        self.file.write(head + question + reply)
        self.written += 1
        if self.written % LOOKUPS_PER_FILE == 0:
            self.file.close()
            self.file = self._next_file()

    def _next_file(self):
        return (self.site.record / f"{self.index}-{self.written}.lookups").open("wb")
