"""The second record's hosts and secondaries. Each notes what it sent and got."""
import http.client
import json
import multiprocessing
import os
import pickle
import random
import select
import socket
import struct
import threading
import time
import traceback
from collections import deque
from contextlib import contextmanager
from functools import partial

import rich_model as M
import wire
from clients import now

ISLANDS = ["earth", "mars", "luna"]
SOURCES = [f"127.1.0.{n + 1}" for n in range(6)]
KINDS = {
    M.A: "A",
    M.TXT: "TXT",
    M.CNAME: "CNAME",
    M.DS: "DS",
    M.NS: "NS",
    M.MX: "MX",
    M.SOA: "SOA",
    M.DNAME: "DNAME",
}


class Clients:
    def __init__(self, folder, o):
        self.folder, self.o, self.lab, self.out = folder, o, folder / "lab", folder / "record"
        self.local, self.over = threading.local(), multiprocessing.Value("b", 0, lock=False)
        self.recent = {island: deque(maxlen=2000) for island in ISLANDS}
        self.out.mkdir()
        self.log = os.open(self.out / "events.pickle", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def note(self, kind, **fields):
        os.write(self.log, pickle.dumps({"kind": kind, "at": now(), **fields}))

    def side_by_side(self, jobs):
        def guarded(job):
            try:
                job()
            except Exception:
                self.note("harness", error=traceback.format_exc())

        threads = [threading.Thread(target=guarded, args=(job,)) for job in jobs]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def paced(self, period):
        while True:
            time.sleep(min(random.expovariate(1 / period), max(0, self.end - now()) / 1e6))
            if now() >= self.end:
                return
            yield

    def call(self, node, path, body=None, who="", wait=6, more={}):
        source = who if who[:1].isdigit() else "127.0.0.1"
        pool = self.local.__dict__.setdefault(str(os.getpid()), {})
        sent, status = now(), -1
        connection, used = pool.pop((node, source), (None, 0))
        headers = (
            {"Requester": who}
            if who and who != source
            else {}
            if who
            else {"Authorization": "Bearer " + self.ends["token"]}
        )
        try:
            if sent - used > 10e6:
                make = (
                    partial(http.client.HTTPSConnection, context=self.context)
                    if self.o.tls
                    else http.client.HTTPConnection
                )
                connection = make(
                    self.nodes[node]["http"][7:], timeout=1, source_address=(source, 0)
                )
                connection.connect()
            connection.sock.settimeout(wait)
            status = 0
            connection.request("GET" if body is None else "POST", path, body, headers | more)
            response = connection.getresponse()
            raw = response.read()
            reply, status = (
                json.loads(raw) if "json" in response.headers.get("Content-Type", "") else raw,
                response.status,
            )
            if connection.sock:
                pool[node, source] = connection, now()
        except (OSError, ValueError, http.client.HTTPException) as error:
            reply = {"error": repr(error)}
        return {"node": node, "sent": sent, "got": now(), "status": status, "reply": reply}

    @contextmanager
    def stream(self, node, how, source="127.0.0.1", wait=6):
        connection = socket.create_connection(
            ("127.0.0.1", self.nodes[node]["tls" if how == "tls" else "port"]), 1, (source, 0)
        )
        try:
            if how == "tls":
                connection = self.context.wrap_socket(connection, server_hostname="127.0.0.1")
            connection.settimeout(wait)
            with connection.makefile("rb") as file:
                yield connection, file
        finally:
            connection.close()

    def exchange(self, node, message, how, wait=6):
        try:
            if how == "udp":
                with socket.socket(type=socket.SOCK_DGRAM) as udp:
                    udp.settimeout(min(wait, 1.5))
                    udp.connect(("127.0.0.1", self.nodes[node]["port"]))
                    udp.send(message)
                    return udp.recv(4096)
            with self.stream(node, how, wait=wait) as (connection, file):
                connection.sendall(wire.framed(message))
                return wire.unframe(file)
        except OSError:
            return None

    @staticmethod
    def question(rng, fresh=0.01):
        zone = rng.choice(list(M.ZONES))
        name = rng.choice(M.ASKED + ["s0.", "s1."]) + zone
        if rng.random() < fresh:
            name = f"u{rng.randrange(10**6)}.{rng.choice(M.ASKED)}{zone}"
        return name, rng.choice([M.A] * 6 + [M.TXT] * 2 + list(KINDS))

    @staticmethod
    def query(number, name, kind, rd=True, do=False, edns=True, version=False):
        option = b"\0\x13\0\0" * version
        return (
            struct.pack(">6H", number, 0x100 * rd, 1, 0, 0, edns)
            + M.wire(name)
            + struct.pack(">HH", kind, 1)
            + (struct.pack(">BHHIH", 0, 41, 1232, 0x8000 * do, len(option)) + option) * edns
        )

    def random_query(self, rng, number, fresh=0.01):
        return self.query(
            number,
            *self.question(rng, fresh),
            rng.random() < 0.85,
            rng.random() < 0.5,
            rng.random() < 0.95,
            rng.random() < 0.1,
        )

    def ask_udp(self, island, rate):
        rng, waiting, batch, number = random.Random(), {}, [], 0
        sockets = {}
        for source in SOURCES:
            udp = socket.socket(type=socket.SOCK_DGRAM)
            udp.bind((source, 0))
            udp.setblocking(False)
            sockets[udp] = source
        ports, due = {self.nodes[n]["port"]: n for n in self.members[island]}, now()
        while now() < self.end + 5e6:
            while due < min(now(), self.end):
                number, due = (number + 1) % 65536, max(due, now() - 100_000) + rng.expovariate(
                    rate
                ) * 1e6
                udp, port, message = (
                    rng.choice(list(sockets)),
                    rng.choice(list(ports)),
                    self.random_query(rng, number, 0.003),
                )
                waiting[number] = now(), message, port
                udp.sendto(message, ("127.0.0.1", port))
            for udp in select.select(list(sockets), [], [], 0.004)[0]:
                reply, (_, port) = udp.recvfrom(4096)
                sent, message, asked = waiting.get(int.from_bytes(reply[:2], "big"), (0, b"", 0))
                if port == asked:
                    batch.append(("udp", ports[port], sockets[udp], sent, now(), message, reply))
            if len(batch) > 200:
                self.note("dns", batch=batch)
                batch = []
        self.note("dns", batch=batch)

    def ask_streams(self, island, period):
        rng = random.Random()
        for _ in self.paced(period):
            node, who, batch = rng.choice(self.members[island]), rng.choice(SOURCES), []
            how, messages = rng.choice(["tcp", "doh"] + ["tls"] * self.o.tls), [
                self.random_query(rng, n, 0.03) for n in range(10)
            ]
            if how == "doh" and self.o.tls:
                for message in messages[:4]:
                    r = self.call(
                        node,
                        "/dns-query",
                        message,
                        who,
                        more={"Content-Type": "application/dns-message"},
                    )
                    if r["status"] == 200:
                        batch.append((how, node, who, r["sent"], r["got"], message, r["reply"]))
                    else:
                        self.note("doh", **r)
                        break
            elif how != "doh":
                try:
                    with self.stream(node, how, who) as (connection, file):
                        sent = now()
                        connection.sendall(b"".join(map(wire.framed, messages)))
                        for _ in messages:
                            reply = wire.unframe(file)
                            batch.append((how, node, who, sent, now(), messages[reply[1]], reply))
                except OSError:
                    pass
            self.note("dns", batch=batch)

    def ask(self, node, who, name, kind, confirm=False, final=False):
        r = self.call(
            node, f"/v1/lookup?name={name}&type={KINDS[kind]}" + "&confirm=true" * confirm, who=who
        )
        self.note("ask", who=who, name=name, type=kind, confirm=confirm, final=final, **r)
        if r["status"] == 202:
            self.recent[node[:-2]].append((who, name, kind, confirm, r["reply"]["ticket"]))
        return r["status"]

    def ask_http(self, island, period):
        rng = random.Random()
        for _ in self.paced(period):
            node, recent = rng.choice(self.members[island]), self.recent[island]
            if recent and rng.random() < 0.5:
                *asked, ticket = recent[-min(len(recent), int(2000 ** rng.random()))]
                if rng.random() < 0.25:
                    self.ask(node, *asked)
                else:
                    self.note(
                        "fetch",
                        ticket=ticket,
                        **self.call(node, f"/v1/tickets/{ticket}", who=asked[0]),
                    )
            else:
                self.ask(node, f"r{rng.randrange(8)}", *self.question(rng, 0.3), rng.random() < 0.1)

    def read_inbox(self, island, who, after, wait=0, final=False):
        r = self.call(
            random.choice(self.members[island]), f"/v1/inbox?after={after}&wait_s={wait}", who=who
        )
        self.note("inbox", who=who, after=after, final=final, **r)
        if r["status"] == 409:
            return r["reply"].get("after")
        return (
            max([after, *(a["seq"] for a in r["reply"]["answers"])]) if r["status"] == 200 else None
        )

    def follow_inbox(self, island, who):
        after = 0
        while not self.over.value:
            place = self.read_inbox(island, who, after, 1)
            after = after if place is None else place
            time.sleep(0.2)

    def transfer(self, node, zone, since=None):
        message = (
            struct.pack(">6H", 7, 0, 1, 0, since is not None, 0)
            + M.wire(zone)
            + struct.pack(">HH", 252 - (since is not None), 1)
        )
        if since is not None:
            message += M.wire(zone) + struct.pack(">HHIHH5I", 6, 1, 0, 22, 0, since, 0, 0, 0, 0)
        sent, out, soas = now(), [], 0
        try:
            with self.stream(node, random.choice(["tcp"] + ["tls"] * self.o.tls)) as (
                connection,
                file,
            ):
                connection.sendall(wire.framed(wire.signed(message, self.ends["tsig"])))
                while not (len(out) > 1 and soas % 2 == 0 and out[-1] == out[0]):
                    flags, sections = M.parse(wire.unframe(file))
                    if flags & 15:
                        return since
                    out += sections[0]
                    soas += sum(r[1] == M.SOA for r in sections[0])
                    if (
                        len(out) == 1
                        and since is not None
                        and (since - M.serial_of(out[0])) % 2**32 < 2**31
                    ):
                        break
        except OSError:
            return since
        self.note("transfer", node=node, zone=zone, since=since, sent=sent, got=now(), records=out)
        return M.serial_of(out[0])

    def follow_zones(self, island):
        serials = {}
        while not self.over.value:
            for zone in M.ZONES:
                serials[zone] = self.transfer(
                    random.choice(self.members[island]),
                    zone,
                    serials.get(zone) if random.random() < 0.95 else None,
                )
                time.sleep(0.1)

    def status(self, node):
        r = self.call(node, "/v1/status", wait=2)
        reply = r["reply"] if r["status"] == 200 else {}
        r["reply"] = {
            k: reply.get(k) for k in ("role", "answering", "tickets_open", "requests_sent")
        } | {
            "alarms": reply.get("alarms", []),
            "sources": {
                s["origin"]: s["source"] for s in reply.get("misses", {}).get("sources", [])
            },
            "zones": {
                z["zone"]: (z["serial"], z["whole"], z["origin"], z["stale"])
                for z in reply.get("zones", [])
            },
        }
        self.note("status", **r)
        return r["reply"]

    def watch(self):
        for _ in self.paced(0.3):
            self.status(random.choice(list(self.nodes)))
