"""A lab in namespaces of its own, with the operator's commands. It may begin on the last 0.4."""
import sys

import json
import os
import subprocess
import time  # noqa: F401
import lab
from releases_rig import prepare_hand_overs
from lab import contact, errors, http, island, stamps, values, write_zone  # noqa: F401

if "FAULT_FOLDER" not in os.environ and lab.PRODUCT.exists():
    prepare_hand_overs(lab.PRODUCT)
import rig  # noqa: F401
from rig import D, verdict, wait  # noqa: F401
import dns.flags
import dns.message
import dns.query
import dns.rcode

CONTROL = "--control" in sys.argv


def run(*words, ok=True, program=lab.PRODUCT, seconds=180):
    """Gives all that a command printed. With ok, a failure means that there is no verdict."""
    done = subprocess.run(
        [program, *map(str, words)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=seconds,
    )
    run.code = done.returncode
    assert (
        not ok or done.returncode == 0
    ), f"{words[:3]} failed: {' '.join(done.stdout.split())[-400:]}"
    return done.stdout.strip()


class Lab(lab.Lab):
    def __init__(self, islands, contacts=(), relays=(), old=False, seeded=True, program=None):
        super().__init__(D / "lab", ())
        text = [f"seeded = {json.dumps(seeded)}", f"relays = {json.dumps(list(relays))}"]
        for head, table in [(f"[islands.{name}]", table) for name, table in islands.items()] + [
            ("[[contacts]]", c) for c in contacts
        ]:
            text += [head, *(f"{key} = {json.dumps(value)}" for key, value in table.items())]
        (D / "scenario.toml").write_text("\n".join(text) + "\n")
        self.do("up", D / "scenario.toml", first=["last-0.4"] * old, program=program or lab.PRODUCT)

    def do(self, *words, first=(), program=lab.PRODUCT):
        with open(D / "lab.out", "w+") as out:
            code = subprocess.run(
                [program, *first, "lab", *map(str, words), "--dir", self.folder],
                stdout=out,
                stderr=out,
            ).returncode
            out.seek(0)
            assert code == 0, f"lab {words[0]} failed: {' '.join(out.read()[-400:].split())}"
        self.endpoints = json.loads((self.folder / "endpoints.json").read_text())

    def node(self, name):
        return next(
            node for node in self.endpoints["nodes"] if name in (node["name"], node["island"])
        )

    def order(self, at, *words, **more):
        return run(*words, "--dir", self.folder, "--island", at, **more)

    def config(self, name):
        return self.folder / self.node(name)["name"] / "node.toml"

    def healthy(self, name):
        return http(self.node(name)["http"] + "/healthz")[0] == 200

    def stop(self, *names):
        for name in names:
            self.do("kill", name)

    def start(self, *names):
        for name in names:
            self.do("start", name)
        assert wait(
            lambda: all(self.healthy(name) for name in names), 90
        ), f"{names} did not come back"

    def restore(self, name, backup, *options):
        nodes = [node["name"] for node in self.nodes(name) if node.get("pid")] or [
            node["name"] for node in self.nodes(name)
        ]
        self.stop(*nodes)
        printed = run("restore", backup, *map(self.config, nodes), "--replace", *options)
        self.start(*nodes)
        return printed

    def query(self, at, name, rtype="A", **more):
        message = dns.message.make_query(name, rtype, use_edns=0, **more)
        return dns.query.udp_with_fallback(message, "127.0.0.1", 3, lab.port(self.node(at)))[0]

    def at(self, at, zone):
        """The serial that an island shows for a zone, or None."""
        reply = self.query(at, zone, "SOA")
        return stamps(reply).get(zone) if reply.rcode() == 0 else None

    def get(self, at, path, **headers):
        return http(self.node(at)["http"] + path, **headers)

    def alarms(self, at):
        return sorted({alarm["kind"] for alarm in self.get(at, "/v1/status")[1]["alarms"]})

    def edit(self, at, *transactions):
        """Gives the HTTP status and the reply."""
        body = "".join(json.dumps(each) + "\n" for each in transactions).encode()
        return http(
            self.node(at)["http"] + "/v1/updates",
            body,
            Authorization="Bearer " + self.endpoints["token"],
        )

    def add(self, at, zone, *records):
        code, reply = self.edit(at, *({"zone": zone, "add": [record]} for record in records))
        assert code == 200, reply
        return reply["serials"][zone]
