"""The gateways' processes, the faults that strike them, and the operator's orders."""
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path

import machines
import world
from clients import now

NODE_FAULTS = [
    "kill",
    "stop",
    "pause",
    "lossy",
    "cut",
    "oneway",
    "pair",
    "killall",
    "empty",
    "old",
    "full",
    "fullall",
    "turns",
    "member",
    "power",
    "powerall",
    "slow",
    "slowall",
    "clock",
    "clockall",
]
LONE_FAULTS = ["kill", "pause", "power", "slow", "full"]  # those that an island of one survives
LINK_FAULTS = ["link", "relay", "drain"]
ORDERS = [
    "subscribe",
    "refill",
    "drop",
    "preload",
    "hide",
    "move",
    "calloff",
    "remove",
    "override",
    "load",
    "backup",
    "restore",
    "restore-earth",
]


class Operator:
    def __init__(self, clients, lab, product, options):
        self.c, self.lab, self.product, self.options = clients, lab, product, options
        self.processes, self.rng = {}, random.Random(options.seed)
        self.members = {
            island: [n for n in clients.island(island) if clients.nodes[n]["pid"]]
            for island in world.WHOLE
        }
        self.busy = {island: threading.Lock() for island in world.WHOLE}
        self.group = {node: 5001 + n for n, node in enumerate(clients.nodes)}
        self.backlog, self.backlog_sent, self.cpus = 0, 0, {}
        self.disks, self.dials, self.wiring = {}, {}, None
        self.unswitched = [*world.WHOLE, "orbiter"] if "switch" in options.faults else []
        self.rng.shuffle(self.unswitched)
        zones = {
            "hide": "secret.earth.",
            "remove": "gone.earth.",
            "move": "move.earth.",
            "calloff": "move.earth.",
            "subscribe": "flip.earth.",
        }
        self.targets = [zone for order, zone in zones.items() if order in options.faults] or [
            "flip.earth."
        ]

    def command(self, *words, check=True):
        with open(self.lab / "commands.log", "a") as log:
            return subprocess.run(
                [self.product, *map(str, words)], stdout=log, stderr=log, check=check
            ).returncode

    def nft(self, text):
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def take_over(self):
        """Starts each gateway anew in a group of its own, by which the filter knows its packets."""
        rules = "".join(
            f"ct state new meta skgid {gid} ct mark set {gid}\n" for gid in self.group.values()
        )
        running = [node for members in self.members.values() for node in members]
        for node in running:
            os.kill(self.c.nodes[node]["pid"], signal.SIGKILL)
            os.waitpid(self.c.nodes[node]["pid"], 0)
        faults = set(self.options.faults)
        if {"cut", "oneway", "pair", "lossy"} & faults:
            self.nft(
                "table inet t {\n"
                + "".join(f"chain {island} {{\n}}\n" for island in world.WHOLE)
                + "chain out {\ntype filter hook output priority 0\n"
                + rules
                + "".join(f"jump {island}\n" for island in world.WHOLE)
                + "}\n}\n"
            )
        if self.options.xdp:
            ports = {node: self.c.port(node) for node in self.c.island("mars")}
            self.wiring = machines.Wiring(self.lab, ports)
        if {"slow", "slowall", "clock", "clockall"} & faults:
            machines.shell("mount -t tmpfs none /dev/shm")  # libfaketime leaves files there
            self.dials = {node: machines.Dials(self.lab, node) for node in self.c.nodes}
        if {"full", "fullall", "power", "powerall"} & faults:
            for node in self.c.nodes:
                self.disks[node] = machines.Disk(self.lab / node, 1200 + self.options.names // 1000)
                if node in running:
                    self.command("vouch", self.lab / node / "node.toml")
        for node in running:
            self.start(node)
        assert all(map(self.await_health, running)), "the lab did not start"

    def start(self, node):
        own = ["taskset", "-c", self.cpus[node]] if node in self.cpus else []
        group = ["setpriv", "--regid", str(self.group[node]), "--clear-groups"]
        with open(self.lab / f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                [*own, *group, self.product, "node", self.lab / node / "node.toml"],
                stdout=log,
                stderr=log,
                env=os.environ | (self.dials[node].environment if self.dials else {}),
            )
        self.c.note("start", node=node)

    def kill(self, node):
        if process := self.processes.pop(node, None):
            if process.poll() is not None:
                self.c.note("died", node=node, code=process.returncode)
            process.kill()
            process.wait()

    def sync(self, node):
        """Saves what the operator did to a folder from a later power cut."""
        if self.disks:
            self.disks[node].sync()

    def cut_power(self, nodes):
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP)
        for node in nodes:
            self.disks[node].cut_power()
        for node in nodes:
            self.kill(node)
            self.disks[node].restore_power()
        self.rest(0, 2)
        for node in nodes:
            self.start(node)

    def await_health(self, node, seconds=60):
        began = now()
        while now() < began + seconds * 1e6:
            if self.processes[node].poll() is not None:
                self.kill(node)
                self.start(node)
            if self.c.call(node, "/healthz", wait=1)["status"] == 200:
                return True
            time.sleep(0.1)
        self.c.note(
            "stuck",
            what=f"{node} was not healthy {seconds} s after its fault ended",
            status=self.c.call(node, "/v1/status")["reply"],
        )
        return False

    @contextmanager
    def span(self, what, **fields):
        began = now()
        print(f"{(began - self.c.begin) / 1e6:6.1f} s  {what} {fields}", flush=True)
        try:
            yield fields
        finally:
            self.c.note("span", what=what, began=began, **fields)

    def rest(self, least, most):
        time.sleep(max(0, min(self.rng.uniform(least, most), (self.c.end - now()) / 1e6)))

    def cut(self, island, pairs, percent=100):
        verdict = f"numgen random mod 100 < {percent} drop" if percent < 100 else "drop"
        peer = {node: self.c.nodes[node]["peer"].split(":")[1] for node in self.c.nodes}
        self.nft(
            "".join(
                f"add rule inet t {island} ct mark {self.group[a]} ct direction original meta l4proto {{ tcp, udp }} th dport {peer[b]} {verdict}\n"
                f"add rule inet t {island} ct mark {self.group[b]} ct direction reply meta l4proto {{ tcp, udp }} th sport {peer[a]} {verdict}\n"
                for a, b in pairs
            )
        )

    def node_fault(self, island, what):
        members = self.members[island]
        leader = next((n for n in members if self.c.status(n)["role"] == "leader"), members[0])
        node = leader if self.rng.random() < 0.5 else self.rng.choice(members)
        others, data = [n for n in members if n != node], self.lab / node / "data"
        struck = members if what.endswith("all") else [node]
        with self.span(what, island=island, node=node, leader=leader) as facts:
            if what in ("kill", "empty", "old"):
                if what == "old":
                    self.processes[node].send_signal(signal.SIGSTOP)
                    subprocess.run(["cp", "-a", data, f"{data}.old"])
                    self.processes[node].send_signal(signal.SIGCONT)
                    self.rest(2, 5)
                self.kill(node)
                self.rest(0.1, 4)
                if what != "kill":
                    shutil.rmtree(data)
                    os.rename(f"{data}.old", data) if what == "old" else data.mkdir(0o700)
                    self.sync(node)
                self.start(node)
            elif what == "stop":
                process = self.processes.pop(node)
                process.terminate()
                process.wait(30)
                self.rest(0.1, 2)
                self.start(node)
            elif what in ("power", "powerall"):
                self.cut_power(struck)
            elif what in ("slow", "slowall"):
                facts["ms"] = self.rng.choice([50, 200, 500, 1500])
                for each in struck:
                    self.dials[each].delay_syncs(facts["ms"])
                self.rest(4, 10)
                for each in struck:
                    self.dials[each].delay_syncs(0)
                # Syncs that are still waiting would show an acknowledgement that came too early.
                if self.disks and self.rng.random() < 0.5:
                    facts["power"] = now()
                    self.cut_power(struck)
            elif what in ("clock", "clockall"):
                # A lab's time stops at its start, so only a minority is set back.
                facts["step"] = self.rng.choice(
                    ["+45", "+20m", "+400d"] + ["-45", "-1h"] * (what == "clock")
                )
                for each in struck:
                    self.dials[each].step_clock(facts["step"])
                self.rest(5, 12)
                for each in struck:
                    self.dials[each].step_clock("+0")
                time.sleep(1.5)
            elif what == "pause":
                self.processes[node].send_signal(signal.SIGSTOP)
                self.rest(0.2, 7)
                self.processes[node].send_signal(signal.SIGCONT)
            elif what in ("cut", "oneway", "pair", "lossy"):
                out, back = [(node, other) for other in others], [(other, node) for other in others]
                facts["pairs"] = (
                    out + back
                    if what in ("cut", "lossy")
                    else self.rng.choice([out, back, out[:1], back[:1]])
                    if what == "oneway"
                    else out[:1] + back[:1]
                )
                percent = self.rng.choice([2, 5, 30]) if what == "lossy" else 100
                self.cut(island, facts["pairs"], percent)
                facts["from"] = now()
                self.rest(1, 7)
                facts["to"] = now()
                self.nft(f"flush chain inet t {island}\n")
            elif what == "killall":
                for each in self.rng.sample(members, len(members)):
                    self.kill(each)
                    time.sleep(self.rng.choice([0, 0, 0.3]))
                for each in members:
                    self.start(each)
            elif what == "turns":
                for each in members * 2:
                    if now() < self.c.end:
                        self.kill(each)
                        self.start(each)
                        self.rest(*self.options.rest)
            elif what in ("full", "fullall"):
                fillers = [self.lab / each / "filler" for each in struck]
                facts["left"] = left = self.rng.choice([0, 0, 20 << 20, 150 << 20])
                for filler in fillers:
                    with open(filler, "wb") as file, suppress(OSError):
                        for _ in range(3):
                            os.posix_fallocate(
                                file.fileno(),
                                file.seek(0, 2),
                                max(1, shutil.disk_usage(filler).free - left - (1 << 20) * (_ < 2)),
                            )
                facts["from"] = now()
                self.rest(5, 12)
                facts["to"] = now()
                for filler in fillers:
                    filler.unlink()
            elif what == "member":
                self.change_member(island, node, others)
            facts["undone"] = now()
            for each in list(members):
                self.await_health(each)
            began = now()
            while now() < began + 60e6 and any(
                self.c.status(each)["role"] not in ("leader", "follower") for each in members
            ):
                time.sleep(0.3)

    def change_member(self, island, old, others):
        new = next(n for n in self.c.island(island) if n not in self.members[island])
        shutil.rmtree(self.lab / new / "data", ignore_errors=True)
        for node in self.c.island(island):
            config = self.lab / node / "node.toml"
            listed = "".join(f'{n} = "{self.c.nodes[n]["peer"]}"\n' for n in self.c.island(island))
            if node == new:
                config.write_text(config.read_text().split("[members]")[0] + "[members]\n" + listed)
        self.sync(new)
        self.start(new)
        add, way = {"add": {"name": new, "address": self.c.nodes[new]["peer"]}}, self.rng.randrange(
            3
        )
        if way == 0:
            self.kill(old)
        for body in [add, {"remove": old}] if way == 1 else [add | {"remove": old}]:
            for _ in range(4):
                result = self.c.call(
                    self.rng.choice(others), "/v1/admin/members", json.dumps(body).encode(), wait=40
                )
                self.c.note("order", what="member", body=body, **result)
                voters = [
                    v["name"]
                    for v in self.c.call(others[0], "/v1/status")["reply"]
                    .get("cluster", {})
                    .get("voters", [])
                ]
                body = {
                    key: value
                    for key, value in body.items()
                    if (new not in voters if key == "add" else old in voters)
                }
                if not body:
                    break
        self.rest(0, 3)
        self.kill(old)
        self.members[island][:] = others + [new]

    def link(self, state, a="earth", b="orbiter"):
        self.command("lab", "link", state, a, b, "--dir", self.lab)

    def link_fault(self, what):
        with self.span(what):
            if what == "relay":
                self.command("lab", "kill", "orbiter", "--dir", self.lab, check=False)
                if self.rng.random() < 0.5:
                    shutil.rmtree(self.lab / "orbiter/data")
                self.rest(0, 3)
                self.command("lab", "start", "orbiter", "--dir", self.lab, check=False)
                return
            ends = self.rng.choice(
                [("earth", "orbiter"), ("orbiter", "mars"), (self.options.hub, "luna")][
                    : 1 if what == "drain" else 3
                ]
            )
            self.link("down", *ends)
            if what == "drain":
                self.write_backlog()
            self.rest(2, 22)
            self.link("up", *ends)

    def write_backlog(self):
        """A call that fails may have been saved in part, so its transactions are never sent again."""
        while self.backlog < self.options.backlog and now() < self.c.end:
            node = self.rng.choice(self.members["earth"])
            if self.c.backlog(node, "big.earth.", self.backlog_sent, 500):
                self.backlog += 500
            else:
                time.sleep(1)
            self.backlog_sent += 500

    def order(self, island, path, body=b"", done=(), seconds=90):
        """Gives an order until a gateway confirms it. `done` has the codes that mean that an earlier try took effect."""
        began = now()
        while now() < began + seconds * 1e6:
            result = self.c.call(
                self.rng.choice(self.members[island]), "/v1/admin/" + path, body, wait=15
            )
            raw = isinstance(result["reply"], bytes)
            self.c.note(
                "order",
                what=path,
                **result | {"reply": None if raw or path == "federation" else result["reply"]},
            )
            if result["status"] in (200, *done):
                return result["reply"]
            time.sleep(0.3)
        self.c.note("stuck", what=f"{island} did not take {path}: {result['reply']}")

    def snapshot(self, island, zone):
        for _ in range(100):
            if (serial := self.c.transfer(self.rng.choice(self.members[island]), zone)) is not None:
                self.c.start[zone].value = serial
                return
            time.sleep(0.2)

    def give(self, what):
        rng, order = self.rng, self.order
        if what == "subscribe":
            island, zone = rng.choice(
                [("mars", "luna.")] + [(i, z) for i in ("mars", "luna") for z in self.targets]
            )
            with self.span(what, island=island, zone=zone):
                verbs = ["unsubscribe", "subscribe"][:: 1 if zone in world.WHOLE[island] else -1]
                for verb in verbs:
                    order(island, f"{verb}?patterns={zone}", done=[404, 409])
                    self.rest(0, rng.choice([1, 8]))
        elif what == "refill":
            island, zone = rng.choice([("earth", "luna.")] + [("mars", z) for z in self.targets])
            with self.span(what, island=island, zone=zone):
                order(island, f"refill?zone={zone}", done=[400, 404, 409])
        elif what == "drop":
            island, zone = rng.choice(["mars", "luna"]), rng.choice(["part.earth.", *self.targets])
            with self.span(what, island=island, zone=zone):
                order(
                    island,
                    f"names/drop?under={zone}" + rng.choice(["", "&absent=true"]),
                    done=[404, 409],
                )
        elif what == "preload":
            island, zone, first = (
                rng.choice(["mars", "luna"]),
                rng.choice(["part.earth.", *self.targets]),
                rng.choice([0, 0, 400, 800]),
            )
            with self.span(what, island=island, zone=zone):
                names = [f"q{n}.w.{zone}" for n in range(first, first + 400)] + [
                    f"s{rng.randrange(50_000)}.{zone}" for _ in range(200)
                ]
                self.c.call(
                    rng.choice(self.members[island]),
                    "/v1/admin/preload",
                    json.dumps(names).encode(),
                )
        elif what == "hide":
            with self.span(what, zone="secret.earth.") as facts:
                order("earth", "hide?patterns=secret.earth.")
                facts["from"] = now()
                self.rest(0, rng.choice([1, 10]))
                facts["to"] = now()
                order("earth", "publish?patterns=secret.earth.", done=[404, 409])
        elif what == "remove" and "earth" in self.unswitched:
            return  # 0.4 deletes the history that rules out a rollback; see docs/reference/limits.md
        elif what in ("remove", "load"):
            zone = "gone.earth."
            with self.span(what, zone=zone):
                self.c.held[zone].value = 1
                time.sleep(0.2)
                text = order("earth", f"zones/export?zone={zone}", None)
                if text and what == "load":
                    order(
                        "earth",
                        f"zones/load?zone={zone}&force=true",
                        text + f'l{now()}.{zone} 300 IN TXT "loaded"\n'.encode(),
                    )
                elif text:
                    order("earth", f"zones/remove?zone={zone}", done=[404])
                    self.rest(0, rng.choice([0.2, 6]))
                    order(
                        "earth",
                        f"zones/add?zone={zone}&stale_after_s={world.BOUND_S}",
                        text,
                        done=[409],
                    )
                    self.snapshot("earth", zone)
                self.c.held[zone].value = 0
        elif what == "override":
            name, value = rng.choice(world.OVERRIDDEN), rng.choice(
                [None, f"192.0.2.{rng.randrange(256)}"]
            )
            with self.span(what, island="mars", name=name, value=value):
                order(
                    "mars",
                    f"overrides/set?name={name}",
                    json.dumps([f"{name} 300 IN A {value}"] if value else []).encode(),
                    done=[404],
                )
        elif what in ("move", "calloff"):
            self.move("move.earth.", what == "calloff")
        elif what == "backup":
            self.backup(rng.choice(["mars", "earth"]))
        else:
            self.restore("earth" if what == "restore-earth" else "mars")

    def give_suffix(self, zone, new):
        parties = self.order("earth", "federation", None)["parties"]
        for party in parties:
            party["suffixes"] = [s for s in party["suffixes"] if s != zone] + [zone] * (
                party["name"] == new
            )
        self.order(
            "earth", "parties/add", json.dumps({"parties": parties, "contacts": []}).encode()
        )

    def until(self, holds, what):
        began = now()
        while not holds():
            if now() > began + 120e6:
                return self.c.note("stuck", what=what)
            time.sleep(0.2)
        return True

    def any_status(self, island):
        return self.c.status(self.rng.choice(self.members[island]))

    def origin_at(self, island, zone):
        """Whose zone the island has there, or None if it has none or does not say."""
        return self.any_status(island)["zones"].get(zone, [None] * 3)[2]

    def keeps_moved_zone(self, island):
        """None if the gateway does not say."""
        status = self.any_status(island)
        if status["answering"]:
            return any(alarm["kind"] == "zone-moved" for alarm in status["alarms"])

    def is_settled(self, zone, holder):
        """Whether the holder has heard all that the authority has, and nothing is left to sign."""
        known, heard = (
            [
                each
                for each in (self.order(island, "federation", None) or {}).get("titles", [])
                if each["suffix"] == zone
            ]
            for island in ("earth", holder)
        )
        if not known or known != heard or not known[0].get("deed"):
            return False
        takers = [known[0]["deed"]["holder"], *(offer["taker"] for offer in known[0]["offers"])]
        return takers[0] == takers[-1] == holder and self.keeps_moved_zone(holder) is False

    def move(self, zone, called_off):
        old = self.c.origin[zone].value.decode()
        new = self.rng.choice([island for island in world.WHOLE if island != old])
        with self.span("move", zone=zone, old=old, new=new) as facts:
            self.give_suffix(zone, new)
            if called_off:
                self.rest(0, 5)
                self.give_suffix(zone, old)
                self.rest(4 * self.options.delay, 8 * self.options.delay)
                return self.until(lambda: self.is_settled(zone, old), f"{zone} never returns")
            if not self.until(lambda: self.keeps_moved_zone(old), f"no zone-moved at {old}"):
                return
            facts["ceded"] = now()
            text = self.order(old, f"zones/export?zone={zone}", None)
            self.c.exported(self.members[old][0], zone, text, facts["ceded"])
            self.c.held[zone].value = 1

            def add():
                path = f"zones/add?zone={zone}&stale_after_s={world.BOUND_S}"
                self.order(new, path, text, done=[400, 403, 409])
                return self.origin_at(new, zone) == new

            self.until(add, f"{new} never takes {zone}")
            self.snapshot(new, zone)
            self.c.origin[zone].value, self.c.held[zone].value = new.encode(), 0
            self.until(lambda: self.keeps_moved_zone(old) is False, f"{old} keeps {zone}")
            self.rest(2, 8)

    def backup(self, island, *options):
        path = self.lab / f"{island}.{threading.get_ident()}.backup"
        with self.span("backup", island=island) as facts:
            while True:
                facts["from"] = now()
                if not self.command(
                    "backup",
                    path,
                    *options,
                    "--dir",
                    self.lab,
                    "--island",
                    self.rng.choice(self.members[island]),
                    check=False,
                ):
                    return path, facts["from"]
                if now() > self.c.end:
                    return None, None

    def restore(self, island):
        path, began = self.backup(island)
        self.rest(0, 5)
        if not path:
            return
        with self.busy[island], self.span("restore", island=island, backup=began) as facts:
            zones = [zone for zone in world.ZONES if self.c.origin[zone].value.decode() == island]
            for node in self.members[island]:
                self.kill(node)
            facts["stopped"] = now()
            for zone in zones:
                self.c.held[zone].value = 1
            self.command(
                "restore",
                "--replace",
                path,
                *(self.lab / node / "node.toml" for node in self.members[island]),
            )
            facts["zones"], facts["started"] = zones, now()
            for node in self.members[island]:
                self.start(node)
            for node in self.members[island]:
                self.await_health(node)
            self.backup(island, "--supersede")
            self.rest(0, 3)
            facts["resumed"] = now()
            self.order(island, "resume?all=true")
            for zone in zones:
                self.snapshot(island, zone)
                self.c.held[zone].value = 0
            self.rest(0, 4)
        with self.span("adopt", island=island):
            for other in sorted(set(world.WHOLE) - {island}, key=lambda each: each == "luna"):
                began = now()
                while now() < began + 60e6 and not any(
                    a["kind"] == "new-epoch" and a["subject"] == island
                    for a in self.c.status(self.rng.choice(self.members[other]))["alarms"]
                ):
                    time.sleep(0.3)
                self.order(other, f"adopt?island={island}", done=[409])
            self.rest(5, 15)

    def switch_all(self):
        """Switches the parties in turn, so that each link is paused for a while."""
        for party in list(self.unswitched):
            self.rest(8, 14)
            with self.busy.get(party, nullcontext()), self.span("switch", island=party) as facts:
                self.switch(party, facts)
            self.unswitched.remove(party)

    def switch(self, party, facts):
        """An island with a gateway to spare loses one meanwhile, so the order may need repeating."""
        members = self.members.get(party, [])

        def kill_one():
            facts["killed"], facts["killed_at"] = self.rng.choice(members), now()
            self.kill(facts["killed"])
            self.start(facts["killed"])

        def upgrade():
            return not self.command("upgrade", "--dir", self.lab, "--island", party, check=False)

        killer = threading.Timer(self.rng.uniform(1, 8), kill_one)
        if len(members) > 2:
            killer.start()
        self.until(upgrade, f"{party} never switches")
        if len(members) > 2:
            killer.join()
        for node in members:
            self.await_health(node)
        marks = [self.lab / node / "data/format-5" for node in members or [party]]
        self.until(lambda: all(map(Path.exists, marks)), f"a node of {party} stays at 0.4")

    def subscribe_again(self):
        """An island refuses to subscribe to its own zone, so its configs may have to drop it."""
        for island, zones in world.WHOLE.items():
            if "subscribe" in self.options.faults and "move.earth." in zones:
                self.order(island, "subscribe?patterns=move.earth.", done=[404])
                status = self.c.call(self.members[island][0], "/v1/status")["reply"]
                if "move.earth." in status["feeds"]["patterns"]:
                    continue
                for node in self.c.island(island):
                    config = self.lab / node / "node.toml"
                    kept = json.dumps([zone for zone in zones if zone != "move.earth."])
                    text = re.sub(
                        r"(?ms)^replicate = .*?\]", f"replicate = {kept}", config.read_text()
                    )
                    config.with_suffix(".edit").write_text(text)
                    config.with_suffix(".edit").replace(config)

    def jobs(self):
        """Faults strike one island at a time, or each by itself, beside the link's faults and two operators."""

        def repeat(kinds, least, most, act):
            def job():
                self.rest(3, 6)
                while kinds and now() < self.c.end - 3e6:
                    for what in self.rng.sample(kinds, len(kinds)):
                        if now() < self.c.end - 3e6:
                            act(what)
                            self.rest(least, most)

            return job

        def strike(islands, what):
            island = self.rng.choice(islands)
            with self.busy[island]:
                self.node_fault(island, what)

        def chosen(kinds):
            return [kind for kind in kinds if kind in self.options.faults]

        def striker(islands):
            kinds = chosen(LONE_FAULTS if islands == ["luna"] else NODE_FAULTS)
            rest = (10, 30) if islands == ["luna"] else self.options.rest
            return repeat(kinds, *rest, partial(strike, islands))

        apart = [[island] for island in world.WHOLE]
        restoring = chosen(ORDERS[-2:])
        slow = chosen(["hide", "move", "calloff", "remove", "load"]) + restoring
        return [
            self.switch_all,
            *map(striker, apart if self.options.at_once else [self.options.strike]),
            repeat(chosen(LINK_FAULTS), 8, 25, self.link_fault),
            repeat(slow, 0, 3, self.give),
            repeat(
                chosen(["subscribe", "refill", "drop", "preload", "override", "backup"]),
                0,
                3,
                self.give,
            ),
        ]
