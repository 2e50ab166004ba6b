"""The hosts, writers and secondaries. Each notes what it sent and got. Times are microseconds of the monotonic clock."""
import http.client
import itertools
import json
import multiprocessing
import os
import random
import re
import socket
import threading
import time
import zlib
from collections import deque

import wire
import world

UNSENT, UNKNOWN = -1, 0  # in place of an HTTP status
REQUESTERS, READERS = 120, 6
SOURCES = [f"127.1.0.{n + 1}" for n in range(16)]  # as in lookups.c


def now():
    return time.monotonic_ns() // 1000


def folded(records):
    """The records that the model follows, and a digest of the rest."""
    kept, rest = [], 0
    for record in records:
        if world.BACKGROUND.match(record[0]):
            rest += zlib.crc32(" ".join(record).encode())
        else:
            kept.append(record)
    return kept, rest


class Clients:
    def __init__(self, folder, endpoints):
        self.events = os.open(folder / "events.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self.token, self.tsig = endpoints["token"], endpoints["tsig"]
        self.nodes = {
            node["name"]: node for node in endpoints["nodes"] + endpoints.get("spares", [])
        }
        self.local, self.recent = threading.local(), {
            island: deque(maxlen=400) for island in world.WHOLE
        }
        self.end, self.over = 0, multiprocessing.Value("b", 0, lock=False)
        self.held = {
            key: multiprocessing.Value("b", 0, lock=False) for key in world.ZONES
        }  # its writers rest
        # The serial from which an order last began the zone's history anew, or -1.
        self.start = {zone: multiprocessing.Value("q", -1, lock=False) for zone in world.ZONES}
        self.origin = {zone: multiprocessing.Array("c", 8, lock=False) for zone in world.ZONES}
        for zone, value in self.origin.items():
            value.value = world.ZONES[zone][0].encode()

    def note(self, kind, **fields):
        os.write(self.events, json.dumps({"kind": kind, "at": now(), **fields}).encode() + b"\n")

    def island(self, island):
        return [name for name, node in self.nodes.items() if node["island"] == island]

    def port(self, node):
        return int(self.nodes[node]["dns"].split(":")[1])

    def paced(self, period_s):
        for turn in itertools.count():
            time.sleep(min(random.expovariate(1 / period_s), max(0, self.end - now()) / 1e6))
            if now() >= self.end:
                return
            yield turn

    def call(self, node, path, body=None, who="", wait=3):
        """One HTTP call, never sent twice. A requester that is an address calls from there."""
        source = who if who.startswith("127.") else "127.0.0.1"
        pool = self.local.__dict__.setdefault(os.getpid().__str__(), {})
        sent, status = now(), UNSENT
        connection, used = pool.pop((node, source), (None, 0))
        headers = (
            {"Requester": who}
            if who and who != source
            else {}
            if who
            else {"Authorization": f"Bearer {self.token}"}
        )
        try:
            if sent - used > 10e6:
                connection = http.client.HTTPConnection(
                    self.nodes[node]["http"][7:], timeout=1, source_address=(source, 0)
                )
                connection.connect()
            connection.sock.settimeout(wait)
            status = UNKNOWN
            connection.request("GET" if body is None else "POST", path, body, headers)
            response = connection.getresponse()
            raw = response.read()
            reply = json.loads(raw) if "json" in response.headers.get("Content-Type", "") else raw
            status = response.status
            if connection.sock:
                pool[node, source] = connection, now()
        except (OSError, ValueError, http.client.HTTPException) as error:
            reply = {"error": repr(error)}
        return {"node": node, "sent": sent, "got": now(), "status": status, "reply": reply}

    def exchange(self, node, messages, udp=False, source="127.0.0.1"):
        """Yields the reply to each message, in the order in which they come."""
        with socket.socket(type=socket.SOCK_DGRAM if udp else socket.SOCK_STREAM) as connection:
            connection.settimeout(3)
            connection.bind((source, 0))
            connection.connect(("127.0.0.1", self.port(node)))
            connection.sendall(messages[0] if udp else b"".join(map(wire.framed, messages)))
            with connection.makefile("rb") as stream:
                for _ in messages:
                    yield connection.recv(4096) if udp else wire.unframe(stream)

    def write(self, zone, writer, period_s):
        """Each transaction sets the writer's mark and some of its names, by HTTP, or by RFC 2136 over TCP or UDP."""
        rng, mark_name = random.Random(), f"m{writer}.{zone}"
        maybe = {name: deque(maxlen=14) for name in [mark_name, *world.owned(zone, writer)]}
        for turn in self.paced(period_s):
            if self.held[zone].value:
                continue
            island = (
                self.origin[zone].value.decode()
                if rng.random() < 0.97
                else rng.choice(list(world.WHOLE))
            )
            node, how = rng.choice(self.island(island)), rng.choice(["http", "http", "tcp", "udp"])
            changes = []
            for part in range(1 if how == "udp" else rng.choice([1, 1, 1, 4])):
                names = rng.sample(world.owned(zone, writer), 2)
                add = [(mark_name, "TXT", f'"{writer}-{turn}-{part}"')] + [
                    r for name in names for r in world.random_records(rng, name)
                ]
                change = {
                    "zone": zone,
                    "mark": add[0][2],
                    "add": add,
                    "how": how,
                    "node": node,
                    "part": part,
                }
                if how == "http":
                    change["delete"] = [r for name in [mark_name, *names] for r in maybe[name]]
                    if rng.random() < 0.03:
                        change["bad"], change["add"] = True, add + [
                            (mark_name, "CNAME", "s5.mars.")
                        ]
                else:
                    change["clear"] = [mark_name, *names]
                    change["needs"] = (
                        [rng.choice(list(maybe[mark_name])[-2:])]
                        if maybe[mark_name] and rng.random() < 0.3
                        else []
                    )
                for record in add:
                    maybe[record[0]].append(record)
                changes.append(change)
            (self.post if how == "http" else self.update)(node, changes)

    def post(self, node, changes, wait=7):
        def text(records):
            return [f"{o} 300 IN {k} {d}" for o, k, d in records]

        lines = (
            json.dumps({"zone": c["zone"], "delete": text(c["delete"]), "add": text(c["add"])})
            for c in changes
        )
        result = self.call(node, "/v1/updates", "\n".join(lines).encode() + b"\n", wait=wait)
        status, reply = result["status"], result["reply"]
        applied = reply.get("applied", 0)
        for n, change in enumerate(changes):
            outcome = (
                "unknown"
                if status in (UNKNOWN, 503, 500)
                else "saved"
                if n < applied
                else "refused"
            )
            serial = (
                reply["serials"].get(change["zone"])
                if outcome == "saved" and n == applied - 1
                else None
            )
            kept = {key: folded(change[key])[0] for key in ("add", "delete")}
            self.note(
                "update",
                **change | kept | {"node": node},
                sent=result["sent"],
                got=result["got"],
                outcome=outcome,
                serial=serial,
                status=status,
                error=reply.get("error"),
                counted=n < applied,
            )
        return status == 200

    def update(self, node, changes):
        messages = [
            wire.signed(
                n.to_bytes(2, "big") + wire.update(c["zone"], c["needs"], c["clear"], c["add"])[2:],
                self.tsig,
            )
            for n, c in enumerate(changes)
        ]
        sent, results, silent = now(), {}, "unknown"
        try:
            for reply in self.exchange(node, messages, changes[0]["how"] == "udp"):
                results[reply[1]] = reply[3] & 15, now()
        except OSError as error:
            silent = "refused" if isinstance(error, ConnectionRefusedError) else silent
        for n, change in enumerate(changes):
            rcode, got = results.get(n, (None, now()))
            self.note(
                "update",
                **change,
                sent=sent,
                got=got,
                status=rcode,
                serial=None,
                outcome={None: silent, 0: "saved", 2: "unknown"}.get(rcode, "refused"),
            )

    def write_large(self, zone, period_s):
        """A transaction of 12,000 edits or more, which is cut into pieces."""
        marks = deque(maxlen=3)
        for turn in self.paced(period_s):

            def records(mark):
                return [(f"m0.{zone}", "TXT", mark)] + [
                    (f"g{n}.{zone}" if n % 300 else f"k{n // 300}.{zone}", "TXT", mark)
                    for n in range(6000)
                ]

            change = {
                "zone": zone,
                "mark": f'"0-{turn}-0"',
                "how": "large",
                "part": 0,
                "delete": [r for mark in marks for r in records(mark)],
            }
            if not self.held[zone].value:
                if self.post(
                    random.choice(self.island(world.ZONES[zone][0])),
                    [change | {"add": records(change["mark"])}],
                    20,
                ):
                    marks.clear()
                marks.append(change["mark"])

    def backlog(self, zone, first, count):
        """Transactions of 100 edits each, in one call."""

        def records(turn):
            rng = random.Random(turn)
            return (
                [
                    (
                        f"g{10_000 + turn % 4000 * 50 + n}.{zone}",
                        "A",
                        "172.%d.%d.%d" % tuple(rng.randbytes(3)),
                    )
                    for n in range(50)
                ]
                if turn >= 0
                else []
            )

        changes = [
            {
                "zone": zone,
                "mark": f'"9-{turn}-0"',
                "how": "backlog",
                "part": turn - first,
                "delete": [(f"m9.{zone}", "TXT", f'"9-{turn - 1}-0"')] + records(turn - 4000),
                "add": [(f"m9.{zone}", "TXT", f'"9-{turn}-0"')] + records(turn),
            }
            for turn in range(first, first + count)
        ]
        return self.post(random.choice(self.island("earth")), changes, 30)

    def ask(self, node, who, name, kind, confirm=False, final=False):
        result = self.call(
            node, f"/v1/lookup?name={name}&type={kind}" + "&confirm=true" * confirm, who=who
        )
        self.note("ask", who=who, name=name, type=kind, confirm=confirm, final=final, **result)
        if result["status"] == 202:
            self.recent[self.nodes[node]["island"]].append(
                (who, name, kind, confirm, result["reply"]["ticket"])
            )
        return result

    def ask_http(self, island, period_s, fresh):
        rng = random.Random()
        for _ in self.paced(period_s):
            name, kind = world.random_question(rng, fresh)
            if fresh > 0.1 and rng.random() < 0.2:
                name = f"hot{now() // 3_000_000}.part.earth."
            self.ask(
                rng.choice(self.island(island)),
                f"r{int(REQUESTERS ** rng.random()) - 1}",
                name,
                kind,
                self.confirms and rng.random() < 0.05,
            )

    def ask_tcp(self, island, period_s):
        rng = random.Random()
        for _ in self.paced(period_s):
            node, who, questions, sent = (
                rng.choice(self.island(island)),
                rng.choice(SOURCES),
                [world.random_question(rng) for _ in range(8)],
                now(),
            )
            try:
                for reply in self.exchange(
                    node,
                    [n.to_bytes(2, "big") + wire.query(*q)[2:] for n, q in enumerate(questions)],
                    source=who,
                ):
                    got, (rcode, count, records) = now(), wire.parse(reply)
                    option = next((r[2] for r in records if r[1] == "OPT"), b"")
                    ticket = re.search(rb"ticket=(\w+)", option)
                    self.note(
                        "tcp",
                        node=node,
                        who=who,
                        sent=sent,
                        got=got,
                        name=questions[reply[1]][0],
                        type=questions[reply[1]][1],
                        rcode=rcode,
                        error=option[5] if option else 255,
                        ticket=ticket and ticket[1].decode(),
                        records=[r[:3] for r in records[:count]],
                        zones={r[0]: r[2] for r in records if r[1] == "SOA"},
                        ttl=max([r[3] for r in records if r[1] != "OPT"], default=0),
                    )
            except OSError:
                pass

    def revisit(self, island, period_s):
        """Takes a ticket that some gateway has shown to another, or asks its question again."""
        for _ in self.paced(period_s):
            if recent := self.recent[island]:
                *question, ticket = recent[-min(len(recent), int(400 ** random.random()))]
                node = random.choice(self.island(island))
                if random.random() < 0.3:
                    self.ask(node, *question)
                else:
                    self.note(
                        "fetch",
                        ticket=ticket,
                        **self.call(node, f"/v1/tickets/{ticket}", who=question[0]),
                    )

    def read_inbox(self, island, who, after=0, wait_s=0):
        """Gives the place to go on from, or None if there was no answer."""
        result = self.call(
            random.choice(self.island(island)),
            f"/v1/inbox?after={after}&wait_s={wait_s}",
            who=who,
            wait=5,
        )
        self.note("inbox", who=who, after=after, **result)
        if result["status"] == 409:
            return result["reply"]["after"]
        if result["status"] != 200:
            return None
        return max([after, *(answer["seq"] for answer in result["reply"]["answers"])])

    def follow_inbox(self, island, who):
        after = 0
        while not self.over.value:
            if (place := self.read_inbox(island, who, after, 1)) is not None:
                after = place
            time.sleep(0.1)

    def transfer(self, node, zone, since=None, final=False):
        sent = now()
        try:
            records = wire.transfer(self.port(node), self.tsig, zone, since)
        except OSError:
            return since
        event = {
            "node": node,
            "zone": zone,
            "sent": sent,
            "got": now(),
            "serial": records[0][2],
            "since": since,
            "final": final,
        }
        if since is not None and (len(records) == 1 or records[1][1] == "SOA"):
            cuts = [n for n, record in enumerate(records) if n and record[1] == "SOA"] + [
                len(records)
            ]
            steps = [
                (
                    records[a][2],
                    records[b][2],
                    folded(records[a + 1 : b]),
                    folded(records[b + 1 : c]),
                )
                for a, b, c in zip(cuts[::2], cuts[1::2], cuts[2::2])
            ]
            self.note("ixfr", **event, steps=steps)
        else:
            self.note("axfr", **event, records=folded(records[1:]))
        return records[0][2]

    def exported(self, node, zone, text, sent):
        """Notes an export as a whole transfer. A zone that has moved away gives nothing else."""
        lines = [line.split(None, 4) for line in text.decode().splitlines() if line[0] != ";"]
        self.note(
            "axfr",
            node=node,
            zone=zone,
            sent=sent,
            got=now(),
            serial=int(lines[0][4].split()[2]),
            since=None,
            final=False,
            records=folded([(owner, kind, data) for owner, _, _, kind, data in lines[1:]]),
        )

    def follow_zones(self, island, serials):
        """A secondary of every zone that the island holds whole. It makes one more round once all is over."""
        last, followed = False, dict.fromkeys(world.ZONES, -1)
        while not last:
            last = self.over.value
            for zone in world.ZONES:
                if (
                    zone in world.WHOLE[island]
                    or island in (world.ZONES[zone][0], self.origin[zone].value.decode())
                    or zone == "move.earth."
                ):
                    serials[zone] = self.transfer(
                        random.choice(self.island(island)), zone, serials.get(zone)
                    )
                # A serial of the old history gets the whole zone, which hides the new history's first steps.
                start = self.start[zone].value
                if start != followed[zone] and island == self.origin[zone].value.decode():
                    if self.transfer(random.choice(self.island(island)), zone, start) != start:
                        followed[zone] = start
            time.sleep(0.3)

    def status(self, node, wait=2):
        result = self.call(node, "/v1/status", wait=wait)
        reply = result["reply"]
        result["reply"] = {
            key: reply.get(key) for key in ("role", "answering", "tickets_open", "requests_sent")
        } | {
            "alarms": reply.get("alarms", []),
            "zones": {
                z["zone"]: [z["serial"], z["whole"], z["origin"], z["stale"]]
                for z in reply.get("zones", [])
            },
        }
        self.note("status", **result)
        return result["reply"]

    def watch(self, node):
        for _ in self.paced(0.7):
            self.status(node)
            self.note("health", **self.call(node, "/healthz"))
