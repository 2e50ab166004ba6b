#!/usr/bin/python3
"""The second record: delegations, DNAME, aliases across zones, signed and local zones, TLS and HTTPS, and islands of any size.
Each zone has one writer whose updates have a prerequisite, so every version is known without asking the product. See the README."""
import argparse
import base64
import json
import multiprocessing
import os
import random
import secrets
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from functools import partial
from pathlib import Path

import rich_judge
import rich_model as M
from clients import now
from rich_clients import ISLANDS, SOURCES
from rich_faults import LINK, NODE, PRODUCT, QUICK, SLOW
from rich_writers import Writers


def arguments(words):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keep", type=Path)
    parser.add_argument(
        "--faults",
        type=lambda t: [w for w in t.split(",") if w],
        default=NODE + ["link", "relay", "come", "local"] + QUICK + ["hide", "hub", "mail"],
        help="of " + ",".join(NODE + LINK + QUICK + SLOW + ["come", "local", "hub", "mail"]),
    )
    parser.add_argument("--hub", default="earth", help="the party that luna is linked to")
    for option, default in (
        ("seconds", 120),
        ("seed", 1),
        ("earth", 3),
        ("mars", 3),
        ("luna", 1),
        ("rate", 600),
        ("tls", 1),
        ("wait", 0),
        ("settle", 90),
        ("bits", 2_000_000),
    ):
        parser.add_argument("--" + option, type=int, default=default)
    for option, default in (
        ("delay", 0.3),
        ("loss", 0.01),
        ("period", 0.6),
        ("rest", 3.0),
        ("large", 0.0),
    ):
        parser.add_argument("--" + option, type=float, default=default)
    return parser.parse_args(words)


class World(Writers):
    def up(self):
        o, self.first = self.o, {}
        for zone, (_, _, serial) in M.ZONES.items():
            plain = M.base(zone, self.rng)
            for _ in range(12):
                plain = M.mutate(self.rng, zone, plain)
            self.first[zone] = plain
            version = M.complete(zone, plain, serial, "0")
            (self.folder / f"{zone}zone").write_text(f"$ORIGIN {zone}\n" + M.zone_text(version))
            self.note("version", zone=zone, serial=serial, mark="0", records=version)
        text = 'speed = 1\nrelays = ["orbiter"]\n'
        for island in ISLANDS:
            files = [
                f"{zone}zone"
                for zone in M.ZONES
                if M.ZONES[zone][0] == island and zone not in M.LOCAL
            ]
            text += (
                f'[islands.{island}]\nnodes = {getattr(o, island)}\nsuffixes = ["{island}."]\nzones = {files}\n'
                f"replicate = {M.WHOLE[island]}\nstale_after_s = {M.BOUND_S}\nworkers = 1\n"
            )
        for a, b, delay, loss in (
            ("earth", "orbiter", o.delay, o.loss),
            ("orbiter", "mars", 0.05, 0),
            (o.hub, "luna", o.delay / 3, o.loss),
        ):
            text += (
                f'[[contacts]]\nfrom = "{a}"\nto = "{b}"\nboth_ways = true\nstart_s = 0\nend_s = 86400000\nbits_per_s = {o.bits}\n'
                f"delay_s = {delay}\nloss = {loss}\nduplicate = {loss}\nreorder = {loss}\n"
            )
        (self.folder / "scenario.toml").write_text(text)
        os.environ.setdefault("INTERISLAND_JAVA_OPTIONS", "-Xmx600m -XX:TieredStopAtLevel=1")
        subprocess.run(
            [PRODUCT, "lab", "up", self.folder / "scenario.toml", "--dir", self.lab],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.ends = json.loads((self.lab / "endpoints.json").read_text())
        self.nodes = {node["name"]: node for node in self.ends["nodes"]}
        self.members = {
            island: [n for n in self.nodes if self.nodes[n]["island"] == island]
            for island in ISLANDS
        }
        self.group = {node: 5001 + n for n, node in enumerate(self.nodes)}
        subprocess.run(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout http.key -out http.pem -days 900 -subj /CN=lab "
            "-addext subjectAltName=IP:127.0.0.1".split(),
            cwd=self.folder,
            check=True,
            capture_output=True,
        )
        self.context = ssl.create_default_context(cafile=self.folder / "http.pem")
        self.add_limited_keys()
        for n, (name, node) in enumerate(self.nodes.items()):
            os.kill(node["pid"], signal.SIGKILL)
            os.waitpid(node["pid"], 0)
            node["port"], node["tls"], config = (
                int(node["dns"].split(":")[1]),
                8530 + n,
                self.lab / name / "node.toml",
            )
            text = f"wait_for_reply_s = {o.wait}\n" + config.read_text()
            if o.tls:
                text = f'dns_tls = "127.0.0.1:{node["tls"]}"\n{text}\n[http_tls]\ncertificate = "{self.folder}/http.pem"\nkey = "{self.folder}/http.key"\n'
            config.write_text(text)
        self.nft(
            "table inet t {\n"
            + "".join(f"chain {island} {{\n}}\n" for island in ISLANDS)
            + "chain out {\ntype filter hook output priority 0\n"
            + "".join(
                f"ct state new meta skgid {gid} ct mark set {gid}\n" for gid in self.group.values()
            )
            + "".join(f"jump {i}\n" for i in ISLANDS)
            + "}\n}\n"
        )
        for name in self.nodes:
            self.start(name)
        assert all(map(self.await_health, self.nodes)), "the lab did not start"

    def add_limited_keys(self):
        self.limited_token = secrets.token_hex(32)
        self.limited_key = "hmac-sha256:limited.:" + base64.b64encode(os.urandom(32)).decode()
        rights = (
            f'rights = ["update"]\nnames = {M.LIMITED_NAMES}\ntypes = {list(M.LIMITED_TYPES)}\n'
        )
        for island in ISLANDS:
            with open(self.lab / "lab.shared" / f"{island}.secrets.toml", "a") as file:
                file.write(f'\n[tokens.limited]\nsecret = "{self.limited_token}"\n{rights}')
                file.write(f'\n[[tsig]]\nkey = "{self.limited_key}"\n{rights}')

    def process(self, jobs):
        started = multiprocessing.Process(target=self.side_by_side, args=(jobs,))
        started.start()
        return started

    def repeat(self, kinds, least, most, act):
        kinds = [kind for kind in kinds if kind in self.o.faults]
        self.rest(4, 8)
        while kinds and now() < self.end - 4e6:
            if act(self.rng.choice(kinds)) is not False:
                self.rest(least, most)
            time.sleep(0.01)

    def settle(self, seconds):
        began = now()
        while True:
            states = {node: self.status(node) for node in self.nodes}
            lacking = [
                f"{n}: {s['tickets_open']} tickets open"
                for n, s in states.items()
                if s["tickets_open"] != 0
            ]
            for zone, origin in self.origin.items():
                newest = states[self.members[origin][0]]["zones"].get(zone, [None])[0]
                lacking += [
                    f"{n}: {zone} is {held}, not {newest}"
                    for n, s in states.items()
                    if (held := s["zones"].get(zone))
                    and held[0] != newest
                    and (held[1] or held[0] is not None)
                ]
            if not lacking or now() > began + seconds * 1e6:
                full = (
                    {n: self.call(n, "/v1/status")["reply"] for n in self.nodes} if lacking else {}
                )
                pending = (
                    {
                        i: self.call(self.members[i][0], "/v1/admin/names/pending")["reply"]
                        for i in ISLANDS
                    }
                    if lacking
                    else {}
                )
                return self.note(
                    "settle",
                    lacking=lacking,
                    seconds=(now() - began) / 1e6,
                    states=states,
                    full=full,
                    pending=pending,
                )
            time.sleep(1)

    def read_back(self, island):
        questions, began = [
            (label + zone, kind)
            for zone in M.ZONES
            for label in M.ASKED
            for kind in [M.A] + [M.DS] * (not label)
        ], now()
        while questions and now() < began + 45e6:
            questions = [
                q
                for q in questions
                if self.ask(random.choice(self.members[island]), "r0", *q, final=True)
                not in (200, 404)
            ]
            time.sleep(0.5)
        if questions:
            self.note("stuck", what=f"{island} never answered {questions[:5]} of {len(questions)}")

    def read_inboxes(self, island, final):
        for who in [f"r{n}" for n in range(8)] + SOURCES + ["127.0.0.1"]:
            after, fails = 0, 0
            while (
                fails < 6 and (place := self.read_inbox(island, who, after, final=final)) != after
            ):
                after, fails = after if place is None else place, fails + 1 if place is None else 0
            if fails == 6:
                self.note(
                    "stuck", what=f"the inbox of {who} at {island} cannot be read past {after}"
                )

    def run(self):
        o = self.o
        self.up()
        self.begin = now()
        self.end = self.begin + o.seconds * 10**6
        self.note(
            "begin",
            options=vars(o) | {"keep": None},
            end=self.end,
            members=self.members,
            unix=time.time(),
        )
        load = [
            self.process([partial(self.ask_udp, i, o.rate if i == "mars" else o.rate / 2)])
            for i in ISLANDS
        ]
        load += [
            self.process([partial(self.ask_streams, i, 0.25) for i in ISLANDS] + [self.watch]),
            self.process([partial(self.ask_http, i, 0.06) for i in ISLANDS * 2]),
        ]
        followers = self.process(
            [partial(self.follow_zones, i) for i in ISLANDS]
            + [partial(self.follow_inbox, i, w) for i in ISLANDS for w in ("r1", SOURCES[0])]
        )
        self.side_by_side(
            [partial(self.write, zone) for zone in M.ZONES]
            + [
                partial(
                    self.repeat,
                    NODE,
                    *((1, 2 * o.rest) if getattr(o, i) > 1 else (2 * o.rest, 8 * o.rest)),
                    partial(self.node_fault, i),
                )
                for i in ISLANDS
            ]
            + [
                partial(self.repeat, LINK, 8, 25, self.link_fault),
                partial(self.repeat, ["hub"], 15, 30, self.ask_hub),
                partial(self.repeat, ["mail"], 1, 4, self.check_mail),
                partial(self.repeat, QUICK, 0, 3, self.give),
                partial(self.repeat, SLOW, 2, 12, self.give),
            ]
        )
        for each in load:
            each.join()
        self.side_by_side([partial(self.read_last, zone) for zone in self.written])
        self.settle(o.settle)
        time.sleep(3 + 3 * o.delay)
        for job in (
            self.read_back,
            partial(self.read_inboxes, final=False),
            None,
            partial(self.read_inboxes, final=True),
        ):
            if job is None:
                time.sleep(4 + 12 * o.delay)
                self.settle(20)
                continue
            for each in [self.process([partial(job, island)]) for island in ISLANDS]:
                each.join()
        self.over.value = 1
        followers.join()
        for node in list(self.processes):
            self.kill(node)
        self.command("lab", "down", "--dir", self.lab)
        for log in [*self.lab.glob("*.log"), *self.lab.glob("orbiter/node.log")]:
            shutil.copy(log, self.out)
        if o.keep:
            shutil.copytree(self.out, o.keep)
        return self.out


def main(words):
    options = arguments(words)
    if "RECORD_FOLDER" not in os.environ:
        subprocess.run([PRODUCT, "--help"], stdout=subprocess.DEVNULL, check=True)
        with tempfile.TemporaryDirectory() as folder:
            command = [
                "unshare",
                "-nmpf",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                "-u",
                __file__,
                *words,
            ]
            code = subprocess.run(command, env=os.environ | {"RECORD_FOLDER": folder}).returncode
            time.sleep(0.5)
        sys.exit(code)
    assert os.getpid() == 1, "RECORD_FOLDER is set outside the namespaces"
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        code = rich_judge.Judge(World(Path(os.environ["RECORD_FOLDER"]), options).run()).report()
    except Exception:
        traceback.print_exc()
        code = 2
    sys.stdout.flush()
    os._exit(code)


if __name__ == "__main__":
    main(sys.argv[1:])
