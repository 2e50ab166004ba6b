"""Parties of any size on loopback addresses, a contact plan for them, and a stand-in for a link that delays and drops datagrams."""
import sys

from rig import *
import heapq
import itertools
import json
import random  # noqa: F401
import socket
import threading
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

CONTROL = "--control" in sys.argv
BEGAN = time.monotonic()


def say(*words):
    print(f"{time.monotonic() - BEGAN:6.1f} s:", *words, flush=True)


def each(work, items):
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(work, items))


def contact(
    a,
    b,
    delay_s,
    bits=2_000_000,
    both=True,
    lasts_s=86400,
    every_s=86400,
    more="",
    start=1577836800,
):
    def stamp(seconds):
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(start + seconds))

    return (
        f'\n[[contacts]]\nfrom="{a}"\nto="{b}"\nboth_ways={str(both).lower()}\nstart={stamp(0)}\nend={stamp(lasts_s)}\n'
        f"every_s={every_s}\nbits_per_s={bits}\ndelay_s={delay_s}\n{more}\n"
    )


class Party:
    """An island with one zone of its own name, or a relay. `neighbours` gives each one's addresses."""

    def __init__(self, name, number, ips, neighbours, more="", records="", relay=False):
        self.name, self.number, self.ips, self.relay, self.nodes = name, number, ips, relay, {}
        self.more = more + "".join(
            f" --neighbour {n}=" + ",".join(a if ":" in a else a + ":4556" for a in at)
            for n, at in neighbours.items()
        )
        self.records = records

    def init(self):
        if self.relay:
            out = sh(
                f"{II} init {self.name} --relay --dir {self.name} --number {self.number} --host {self.ips[0]} {self.more}"
            )
            assert os.path.exists(f"{self.name}/party.toml"), out
        else:
            init(
                self.name,
                self.number,
                ",".join(self.ips),
                {self.name + ".": self.records},
                self.more,
            )

    def config(self, ip):
        many = f"{self.name}/{self.name}-{self.ips.index(ip) + 1}.toml"
        return many if os.path.exists(many) else f"{self.name}/{self.name}.toml"

    def form(self):
        epoch = ""
        for ip in [] if self.relay else self.ips:
            out = sh(f"{II} form {self.config(ip)} {epoch}")
            assert "rror" not in out.replace(str(D), ""), out
            epoch = epoch or "".join(re.findall(r"--epoch[ =]\d+", out)[:1])

    def start(self, ip, prefix=""):
        self.nodes[ip] = bg(f"{prefix} {II} node {self.config(ip)}", f"{self.name}-{ip}.log")

    def kill(self, ip):
        self.nodes[ip].kill()
        self.nodes[ip].wait()

    def status(self, ip):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return json.load(opener.open(f"http://{ip}:8053/v1/status", timeout=5))

    def running(self):
        return [ip for ip in self.ips if ip in self.nodes and self.nodes[ip].poll() is None]

    def is_up(self):
        return all(
            self.status(ip)
            if self.relay
            else serial(ip, self.name + ".") not in ("silent", "SERVFAIL", "REFUSED")
            for ip in self.running()
        )

    def leader(self):
        found = []

        def look():
            name = self.status(self.running()[0])["cluster"]["leader"]
            found.append(self.ips[int(name.rpartition("-")[2]) - 1])
            return found[-1] in self.running()

        assert wait(look, 30), "no leader"
        return found[-1]

    def alarms(self):
        return sorted(
            {alarm["kind"] for ip in self.running() for alarm in self.status(ip)["alarms"]}
        )

    def order(self, words):
        return order(words, self.name, self.running()[0])

    def update(self, transactions):
        """Saves transactions, each a list of records to add, and gives the zone's serial."""
        body = "".join(
            json.dumps({"zone": self.name + ".", "add": records}) + "\n" for records in transactions
        ).encode()
        ip = self.running()[0]
        headers = {
            "Authorization": "Bearer " + open(f"{self.name}/operator.token").read().strip(),
            "Content-Type": "application/x-ndjson",
        }
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        reply = json.load(
            opener.open(
                urllib.request.Request(f"http://{ip}:8053/v1/updates", body, headers), timeout=60
            )
        )
        assert reply["applied"] == len(transactions), reply
        return serial(ip, self.name + ".")

    def add_host(self):
        return self.update([[f"h{os.urandom(4).hex()}.{self.name}. 300 IN A 192.0.2.1"]])

    def add_bulk(self, kilobytes):
        """Changes that take about so many kB on the link."""

        def record():
            return f'b{os.urandom(5).hex()}.{self.name}. 300 IN TXT "{os.urandom(95).hex()}"'

        return self.update([[record() for _ in range(10)] for _ in range(kilobytes)])

    def has(self, zone, number):
        return any(serial(ip, zone) == number for ip in self.running())

    def seconds_until(self, zone, number, patience):
        began = time.monotonic()
        return (
            round(time.monotonic() - began, 1)
            if wait(lambda: self.has(zone, number), patience)
            else None
        )


def federate(parties, plan, edit=lambda: None, start=True):
    each(Party.init, parties)
    text = "".join(open(f"{party.name}/party.toml").read() for party in parties) + plan
    for party in parties:
        open(f"{party.name}/federation.toml", "w").write(text)
    edit()
    each(Party.form, parties)
    if start:
        for party in parties:
            for ip in party.ips:
                party.start(ip)
        assert all(wait(party.is_up, 90) for party in parties), sh("tail -n 5 *.log")


class Link:
    """Carries datagrams between two single nodes. Each lists `address(the other)` as its neighbour.
    `fate(datagram, source)` gives the copies to deliver, each with its extra delay."""

    def address(self, ip):
        return f"{ip}:{self.port}"

    def __init__(self, a, b, delay_s, port=5556):
        self.port, self.delay_s, self.fate = port, delay_s, lambda datagram, source: [(0, datagram)]
        self.sent, self.due, self.order, self.ready = (
            {a: 0, b: 0},
            [],
            itertools.count(),
            threading.Condition(),
        )
        self.sockets = {ip: socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for ip in (a, b)}
        for ip, one in self.sockets.items():
            one.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            one.bind((ip, port))
        for work, arguments in ((self.take, (a, b)), (self.take, (b, a)), (self.give, ())):
            threading.Thread(target=work, args=arguments, daemon=True).start()

    def take(self, source, target):
        while True:
            datagram = self.sockets[target].recv(65535)
            self.sent[source] += 1
            with self.ready:
                for extra, copy in self.fate(datagram, source):
                    heapq.heappush(
                        self.due,
                        (
                            time.monotonic() + self.delay_s + extra,
                            next(self.order),
                            source,
                            target,
                            copy,
                        ),
                    )
                self.ready.notify()

    def give(self):
        while True:
            with self.ready:
                while not self.due or self.due[0][0] > time.monotonic():
                    self.ready.wait(self.due[0][0] - time.monotonic() if self.due else None)
                _, _, source, target, datagram = heapq.heappop(self.due)
            self.sockets[source].sendto(datagram, (target, 4556))
