"""The second record's processes, faults and orders."""
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import rich_model as M
from clients import now
from rich_clients import ISLANDS, SOURCES, Clients

PRODUCT = Path("bin/interisland").resolve()
NODE = ["kill", "pause", "cut", "oneway", "killall", "two", "empty", "old", "returning", "term"]
LINK = ["link", "relay", "longcut"]
QUICK = ["subscribe", "refill", "drop", "preload", "rotate", "flood"]
SLOW = ["hide", "move", "rollback", "restore"]


class Operator(Clients):
    def __init__(self, folder, o):
        super().__init__(folder, o)
        self.rng, self.processes = random.Random(o.seed), {}
        self.busy = {island: threading.Lock() for island in ISLANDS}
        self.linking, self.mailed = threading.Lock(), Counter()
        self.origin = {zone: spec[0] for zone, spec in M.ZONES.items()}
        self.written, self.skipped, self.restored = {}, 0, set()

    def command(self, *words):
        with open(self.lab / "commands.log", "a") as log:
            print("$", *words, file=log, flush=True)
            return subprocess.run(
                [PRODUCT, *map(str, words)], stdout=log, stderr=log, stdin=subprocess.DEVNULL
            ).returncode

    def nft(self, text):
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def start(self, node):
        with open(self.lab / f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                [
                    "setpriv",
                    "--regid",
                    str(self.group[node]),
                    "--clear-groups",
                    PRODUCT,
                    "node",
                    self.lab / node / "node.toml",
                ],
                stdout=log,
                stderr=log,
            )
        self.note("start", node=node)

    def kill(self, node, how=signal.SIGKILL):
        if process := self.processes.pop(node, None):
            if process.poll() is not None:
                self.note("died", node=node, code=process.returncode)
            process.send_signal(how)
            process.wait()
            self.note("killed", node=node)

    def await_health(self, node, seconds=60):
        began = now()
        while now() < began + seconds * 1e6:
            if self.processes[node].poll() is not None:
                self.kill(node)
                self.start(node)
            if self.call(node, "/healthz", wait=1)["status"] == 200 and self.status(node)[
                "role"
            ] in ("leader", "follower"):
                return True
            time.sleep(0.2)
        self.note(
            "stuck",
            what=f"{node} was not healthy {seconds} s after its fault ended",
            status=self.call(node, "/v1/status")["reply"],
        )

    @contextmanager
    def span(self, what, **fields):
        began = now()
        print(f"{(began - self.begin) / 1e6:6.1f} s  {what} {fields}\n", end="", flush=True)
        try:
            yield fields
        finally:
            self.note("span", what=what, began=began, **fields)

    def rest(self, least, most):
        time.sleep(max(0, min(self.rng.uniform(least, most), (self.end - now()) / 1e6)))

    def order(self, island, path, body=b"", done=(), seconds=90):
        began = now()
        while now() < began + seconds * 1e6:
            r = self.call(self.rng.choice(self.members[island]), "/v1/admin/" + path, body, wait=15)
            self.note(
                "order",
                what=path,
                **r | {"reply": None if isinstance(r["reply"], bytes) else r["reply"]},
            )
            if r["status"] in (200, *done):
                return r["reply"]
            time.sleep(0.3)
        self.note("stuck", what=f"{island} did not take {path}: {r['reply']}")

    def harm(self, island, what, node, longest=5):
        rng, others = self.rng, [n for n in self.members[island] if n != node]
        data = self.lab / node / "data"
        if what in ("kill", "term", "empty", "old"):
            if what == "old":
                self.processes[node].send_signal(signal.SIGSTOP)
                subprocess.run(["cp", "-a", data, f"{data}.old"])
                self.processes[node].send_signal(signal.SIGCONT)
                self.rest(2, 4)
            self.kill(node, signal.SIGTERM if what == "term" else signal.SIGKILL)
            self.rest(0, longest * 0.6)
            if what in ("empty", "old"):
                shutil.rmtree(data)
                os.rename(f"{data}.old", data) if what == "old" else data.mkdir(0o700)
            self.start(node)
        elif what == "pause":
            self.processes[node].send_signal(signal.SIGSTOP)
            self.rest(0.2, longest)
            self.processes[node].send_signal(signal.SIGCONT)
        else:
            out, back = [(node, other) for other in others], [(other, node) for other in others]
            peer = {n: self.nodes[n]["peer"].split(":")[1] for n in self.nodes}
            self.nft(
                "".join(
                    f"add rule inet t {island} ct mark {self.group[a]} ct direction original meta l4proto {{ tcp, udp }} th dport {peer[b]} drop\n"
                    f"add rule inet t {island} ct mark {self.group[b]} ct direction reply meta l4proto {{ tcp, udp }} th sport {peer[a]} drop\n"
                    for a, b in (
                        out + back
                        if what == "cut"
                        else rng.choice([out, back, out[:1], back[:1], out[:1] + back[:1]])
                    )
                )
            )
            self.rest(0.5, longest)
            self.nft(f"flush chain inet t {island}\n")

    def node_fault(self, island, what):
        rng, members = self.rng, self.members[island]
        if (
            len(members) < 3
            and what not in ("kill", "pause", "term", "returning")
            or what == "two"
            and len(members) < 5
        ):
            return False
        with self.busy[island]:
            leader = next((n for n in members if self.status(n)["role"] == "leader"), members[0])
            node = leader if rng.random() < 0.5 else rng.choice(members)
            other = rng.choice([n for n in [leader, leader, *members] if n != node] or members)
            with self.span(what, island=island, node=node, leader=leader) as facts:
                if what == "killall":
                    for each in members:
                        self.kill(each)
                    for each in members:
                        self.start(each)
                elif what == "two":
                    facts["how"] = [
                        (rng.choice(["kill", "pause", "empty", "old", "cut"]), node),
                        (rng.choice(["kill", "pause", "empty"]), other),
                    ]
                    self.side_by_side([partial(self.harm, island, *each) for each in facts["how"]])
                elif what == "returning":
                    facts["how"] = [
                        rng.choice(
                            ["kill", "kill", "empty", "old"] if len(members) > 2 else ["kill"]
                        )
                    ]
                    self.harm(island, facts["how"][0], node)
                    for _ in range(rng.choice([1, 2, 3])):
                        began = (
                            now()
                        )  # until it replies at all, until it has a floor, or for a while
                        until = rng.choice(["replies", "answers", "time"])
                        while until != "time" and now() < began + 15e6:
                            reply = self.exchange(
                                node, self.query(1, "s0." + island + ".", M.A), "udp", 0.05
                            )
                            if reply and (until == "replies" or not reply[3] & 15):
                                break
                            time.sleep(0.02)
                        self.rest(0, 3 if until == "time" else rng.choice([0, 0.2, 0.8]))
                        facts["how"].append(
                            (
                                until,
                                rng.choice(
                                    ["kill", "kill", "pause"]
                                    + ["cut", "oneway"] * (len(members) > 2)
                                ),
                                rng.choice([node, other]),
                            )
                        )
                        self.harm(island, *facts["how"][-1][1:], 2)
                else:
                    self.harm(island, what, node)
                facts["undone"] = now()
                for each in members:
                    self.await_health(each)

    def link(self, state, a, b):
        self.command("lab", "link", state, a, b, "--dir", self.lab)

    def link_fault(self, what):
        ends = self.rng.choice([("earth", "orbiter"), ("orbiter", "mars"), (self.o.hub, "luna")])
        with self.linking, self.span(what, ends=ends):
            if what == "relay":
                self.command("lab", "kill", "orbiter", "--dir", self.lab)
                if self.rng.random() < 0.5:
                    shutil.rmtree(self.lab / "orbiter/data")
                self.rest(0, 3)
                return self.command("lab", "start", "orbiter", "--dir", self.lab)
            self.link("down", *ends)
            for _ in range(
                3 * (what == "longcut")
            ):  # 26 days at most in all, so that no ticket expires
                for island in self.rng.sample(ISLANDS, 2):
                    self.order(island, "keys/rotate", done=[409])
                self.rest(1, 3)
                if self.skipped < 24 * 86400:
                    self.skipped += self.rng.choice([3600, 86400, 2 * 86400])
                    self.command(
                        "lab",
                        "skip",
                        "--to",
                        self.skipped + (now() - self.begin) // 10**6 + 120,
                        "--dir",
                        self.lab,
                    )
            self.rest(2, 16)
            self.link("up", *ends)

    def fetch(self, island, name, kind, seconds):
        """Asks until there is an answer. Says whether it began with a miss, and whether it came."""
        began, statuses = now(), []
        while 200 not in statuses and now() < began + seconds * 1e6:
            time.sleep(0.3 * bool(statuses))
            statuses.append(self.ask(self.rng.choice(self.members[island]), "r0", name, kind))
        return 202 in statuses, 200 in statuses

    def ask_hub(self, what):
        """Cuts the far island off. Luna then misses a name of a zone that its hub holds whole."""
        hub = self.o.hub
        if hub not in ISLANDS:
            return False
        (far,) = set(ISLANDS) - {hub, "luna"}

        zone = next(z for z in M.WHOLE[hub] if self.origin[z] == far and z not in M.WHOLE["luna"])

        def is_whole(state):
            return state["zones"].get(zone, [None, False])[1]

        with self.linking:
            held, asking = (self.status(self.rng.choice(self.members[i])) for i in (hub, "luna"))
            if held["answering"] and not is_whole(held):
                with self.span("subscribe", island=hub, zone=zone):
                    return self.order(hub, f"subscribe?patterns={zone}", done=[409])
            if is_whole(asking):
                with self.span("unsubscribe", island="luna", zone=zone):
                    return self.order("luna", f"unsubscribe?patterns={zone}", done=[404, 409])
            if not is_whole(held) or asking["sources"].get(far) != hub:
                time.sleep(1)
                return False
            with self.span(what, hub=hub, far=far, zone=zone) as facts:
                self.link("down", far, "orbiter")
                name = f"u{self.rng.randrange(10**6)}.s0.{zone}"
                facts["missed"], facts["answered"] = self.fetch("luna", name, M.A, 45)
                self.link("up", far, "orbiter")

    def check_mail(self, what):
        """Misses a mail domain, and then only looks whether its related names have come too."""
        zone = self.rng.choice(M.MAIL_ZONES)
        island = self.rng.choice([each for each in ISLANDS if each != self.origin[zone]])
        if self.mailed[island, zone] == M.MAIL_DOMAINS:
            return False
        domain, related = M.mail_names(zone, self.mailed[island, zone])
        self.mailed[island, zone] += 1

        def is_held(name):
            r = self.call(self.rng.choice(self.members[island]), f"/v1/explain?name={name}")
            return r["status"] == 200 and r["reply"]["status"] != "miss"

        with self.span(what, island=island, domain=domain) as facts:
            facts["missed"], facts["answered"] = self.fetch(island, domain, M.MX, 90)
            began, lacking = now(), related
            while (lacking := [n for n in lacking if not is_held(n)]) and now() < began + 45e6:
                time.sleep(0.3)
            facts["lacking"] = lacking
        for name in related:
            self.ask(self.rng.choice(self.members[island]), "r0", name, M.A)

    def until(self, holds, what, seconds=120):
        began = now()
        while not holds():
            if now() > began + seconds * 1e6:
                return self.note("stuck", what=what)
            time.sleep(0.3)
        return True

    def alarms(self, island):
        return {
            (a["kind"], a["subject"])
            for a in self.status(self.rng.choice(self.members[island]))["alarms"]
        }

    def give(self, what):
        rng, island = self.rng, self.rng.choice(ISLANDS)
        zone = rng.choice(
            [z for z in M.ZONES if self.origin[z] != island and z not in M.LOCAL + ["mv.earth."]]
        )
        if what == "subscribe":
            verb = rng.choice(["subscribe", "unsubscribe"])
            with self.span(verb, island=island, zone=zone):
                self.order(island, f"{verb}?patterns={zone}", done=[404, 409])
        elif what == "refill":
            with self.span(what, island=island, zone=zone):
                self.order(island, f"refill?zone={zone}", done=[400, 404, 409])
        elif what == "drop":
            under = rng.choice(["", "", "a.", "b."]) + zone
            with self.span(what, island=island, zone=zone, under=under):
                self.order(
                    island,
                    f"names/drop?under={under}" + rng.choice(["", "&absent=true"]),
                    done=[404, 409],
                )
        elif what == "preload":
            with self.span(what, island=island):
                self.order(
                    island,
                    "preload",
                    json.dumps([self.question(rng, 0.3)[0] for _ in range(50)]).encode(),
                    done=[400, 409],
                )
        elif what == "flood":  # past its first 256, an address's names go on the bulk channel
            with self.span(what, island=island, zone=zone), socket.socket(
                type=socket.SOCK_DGRAM
            ) as udp:
                udp.bind((SOURCES[-1], 0))
                udp.settimeout(0.5)
                node, sent, under = (
                    rng.choice(self.members[island]),
                    now(),
                    rng.choice(["", "a.", "b.", "c."]),
                )
                messages, batch = [
                    self.query(n, f"u{rng.randrange(10**6)}.{under}{zone}", M.A, do=True)
                    for n in range(600)
                ], []
                with suppress(OSError):
                    for first in range(0, 600, 100):
                        for message in messages[first : first + 100]:
                            udp.sendto(message, ("127.0.0.1", self.nodes[node]["port"]))
                        for _ in range(100):
                            reply = udp.recv(4096)
                            batch.append(
                                (
                                    "udp",
                                    node,
                                    SOURCES[-1],
                                    sent,
                                    now(),
                                    messages[int.from_bytes(reply[:2], "big")],
                                    reply,
                                )
                            )
                self.note("dns", batch=batch)
        elif what == "rotate":
            with self.span(what, island=island):
                self.order(island, "keys/rotate", done=[409])
        elif what == "hide":
            with self.span(what, zone="h.earth.") as facts:
                self.order("earth", "hide?patterns=h.earth.")
                facts["from"] = now()
                self.rest(0, rng.choice([1, 10]))
                facts["to"] = now()
                self.order("earth", "publish?patterns=h.earth.", done=[404, 409])
        elif what == "move":
            zone, old = "mv.earth.", self.origin["mv.earth."]
            new = rng.choice([i for i in ISLANDS if i != old])
            with self.span(what, zone=zone, old=old, new=new):
                parties = self.order("earth", "federation", None)["parties"]
                for party in parties:
                    party["suffixes"] = [s for s in party["suffixes"] if s != zone] + [zone] * (
                        party["name"] == new
                    )
                self.order(
                    "earth",
                    "parties/add",
                    json.dumps({"parties": parties, "contacts": []}).encode(),
                )
                if self.until(
                    lambda: any(k == "zone-moved" for k, _ in self.alarms(old)),
                    f"no zone-moved at {old}",
                ):
                    text = self.order(old, f"zones/export?zone={zone}", None)

                    def add():
                        self.order(
                            new,
                            f"zones/add?zone={zone}&stale_after_s={M.BOUND_S}",
                            text,
                            done=[400, 403, 409],
                        )
                        return (
                            self.status(rng.choice(self.members[new]))["zones"].get(
                                zone, [None] * 3
                            )[2]
                            == new
                        )

                    self.until(add, f"{new} never takes {zone}")
                    self.origin[zone] = new
                    self.order(
                        new, f"publish?patterns={zone}&suffix=true", done=[404, 409]
                    )  # it arrives closed at an island that was restored
                    if {old, new} & self.restored:  # docs/guide/moving.md, "If `zone-moved` stays"
                        self.order(
                            old, f"zones/remove?zone={zone}&force=true", done=[403, 404, 409]
                        )
                    self.until(
                        lambda: (s := self.status(rng.choice(self.members[old])))["answering"]
                        and all(a["kind"] != "zone-moved" for a in s["alarms"]),
                        f"{old} keeps {zone}",
                    )
                    self.rest(2, 8)
        elif what in ("rollback", "restore"):
            self.go_back(what, rng.choice(ISLANDS))

    def go_back(self, what, island):
        """A restore from a backup; or all disks go back, and the operator then does what the runbook says for `rolled-back`."""
        members = self.members[island]
        self.restored.add(island)
        configs, backup = [self.lab / n / "node.toml" for n in members], self.folder / "backup.zip"

        def restart(act):
            for node in members:
                self.kill(node)
            act()
            for node in members:
                self.start(node)
            for node in members:
                self.await_health(node)

        def copy():
            for node in members:
                subprocess.run(
                    ["cp", "-a", self.lab / node / "data", self.lab / node / "data.old"], check=True
                )

        def put_back():
            facts["stops"] = [now()]
            for node, config in zip(members, configs):
                shutil.rmtree(self.lab / node / "data")
                os.rename(self.lab / node / "data.old", self.lab / node / "data")
                self.command("vouch", config)

        with self.busy[island], self.span(what, island=island) as facts:
            if what == "rollback":
                restart(copy)
                self.rest(3, 8)
                restart(put_back)
                began = now()
                while now() < began + 25e6 and not any(
                    k == "rolled-back" for k, _ in self.alarms(island)
                ):
                    time.sleep(0.5)
                facts["noticed"] = now() < began + 25e6
                self.rest(0, 5)
            backup.write_bytes(self.order(island, "backup", None))
            self.rest(0, 4 * (what == "restore"))
            restart(
                lambda: (
                    facts.setdefault("stops", []).append(now()),
                    self.command("restore", "--replace", backup, *configs),
                )
            )
            self.rest(0, 3)
            facts["resumed"] = now()
            self.order(island, "resume?all=true")
            for zone in M.ZONES:
                if M.ZONES[zone][1] and self.origin[zone] == island:
                    self.order(island, f"rewind?patterns={zone}", done=[404, 409])
            for other in sorted(set(ISLANDS) - {island}, key=lambda each: each != self.o.hub):
                self.until(
                    lambda: ("new-epoch", island) in self.alarms(other),
                    f"no new-epoch at {other}",
                    60,
                )
                self.order(other, f"adopt?island={island}", done=[409])
        self.rest(10, 25)
