#!/usr/bin/env python3
"""Sends a workload's whole backlog as ONE transaction through a lab of 3 + 3 nodes.

Reports how long tickets waited meanwhile, the elections and the memory, and checks the result by
IXFR.
"""
import argparse
import http.client
import json
import os
import re
import subprocess
import threading
import time
from pathlib import Path

HOME = Path(__file__).resolve().parent.parent
SCENARIO = """seeded = {seeded}
[islands.earth]
suffixes = ["earth."]
zones = ["{data}/earth.zone", "{home}/examples/demo/library.earth.zone"]
[islands.tharsis]
suffixes = ["tharsis."]
zones = ["{home}/examples/demo/tharsis.zone"]
replicate = ["earth."]
[[contacts]]
from = "earth"
to = "tharsis"
both_ways = true
start_s = 0
end_s = 86400
bits_per_s = 20000000
delay_s = 0.1
"""
MISSED = {"earth": "tharsis.", "tharsis": "library.earth."}


def merged(data, edits):
    """The net effect of all the edits, made up to the number wanted by renumbering other hosts."""
    deletes, adds = {}, {}
    with open(data / "edits.jsonl") as lines:
        for line in map(json.loads, lines):
            for record in line["delete"]:
                if not adds.pop(record, False):
                    deletes[record] = True
            for record in line["add"]:
                if not deletes.pop(record, False):
                    adds[record] = True
    touched = {record.split()[0] for record in [*deletes, *adds]}
    with open(data / "earth.zone") as lines:
        for owner, *rest in filter(None, map(str.split, lines)):
            if len(deletes) + len(adds) >= edits:
                break
            if rest[1:3] == ["IN", "A"] and owner not in touched:
                touched.add(owner)
                deletes[" ".join([owner, *rest])] = True
                adds[" ".join([owner, *rest[:3], "240." + rest[3].split(".", 1)[1]])] = True
    body = {"zone": "earth.", "delete": list(deletes), "add": list(adds)}
    return json.dumps(body).encode(), len(deletes) + len(adds)


def call(node, path, body=None, token=""):
    link = http.client.HTTPConnection(node["http"].removeprefix("http://"), timeout=600)
    try:
        headers = {"Authorization": "Bearer " + token} if token else {}
        link.request("POST" if body else "GET", path, body, headers)
        reply = link.getresponse()
        return reply.status, json.load(reply)
    except (OSError, http.client.HTTPException, ValueError) as failure:
        return 0, {"error": str(failure)}
    finally:
        link.close()


def serial(node):
    return call(node, "/v1/lookup?name=earth.&type=SOA")[1].get("serial")


def probe(node, stop, gaps):
    """Asks for a new ticket every 20 ms, and records the time from each one to the next."""
    last = time.monotonic()
    while not stop.wait(0.02):
        name = f"n{time.monotonic_ns()}.{MISSED[node['island']]}"
        if call(node, "/v1/lookup?name=" + name)[0] == 202:
            gaps.append(time.monotonic() - last - 0.02)
            last = time.monotonic()


class Lab:
    def __init__(self, folder):
        self.folder = folder

    def run(self, *words, env=None):
        command = [HOME / "bin/interisland", "lab", *words, "--dir", self.folder]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, env=env)

    def endpoints(self):
        return json.loads((self.folder / "endpoints.json").read_text())

    def crash(self, name, heap=None):
        self.run("kill", name)
        flags = {"INTERISLAND_JAVA_OPTIONS": "-Xmx" + heap} if heap else {}
        self.run("start", name, env=os.environ | flags)

    def elections(self, node):
        return (self.folder / node["name"] / "node.log").read_text().count(" leads in term ")


def crash_later(lab, kill):
    name, seconds = kill.split("@")
    timer = threading.Timer(float(seconds), lab.crash, [name])
    timer.start()
    return timer


def send(lab, body, kills):
    """Returns the serial. A failed call is repeated, as the transaction is its own no-op."""
    ends = lab.endpoints()
    timers = [crash_later(lab, kill) for kill in kills]
    began = time.monotonic()
    for node in ends["nodes"][:3]:
        status, reply = call(node, "/v1/updates", body, ends["token"])
        print(f"{node['name']}: HTTP {status} {reply} at {time.monotonic() - began:.1f} s")
        if status == 200:
            return reply["serials"]["earth."], timers
    raise SystemExit("it was not saved")


def transfer(lab, node, since):
    host, port = node["dns"].split(":")
    command = ["dig", "-r", "@" + host, "-p", port, "-y", lab.endpoints()["tsig"], "+timeout=120"]
    text = subprocess.check_output([*command, "earth.", f"IXFR={since}"], text=True)
    return [line for line in text.splitlines() if re.match(r"(\S+\.)?earth\.\s", line)]


def measure(lab, options):
    for node in lab.endpoints()["nodes"][1:] if options.heap else []:
        lab.crash(node["name"], options.heap)
    nodes = lab.endpoints()["nodes"]
    first = serial(nodes[0])
    body, edits = (None, 0) if options.copy else merged(options.data, options.edits)
    stop, gaps = threading.Event(), {node["name"]: [] for node in nodes}
    for node in nodes:
        threading.Thread(target=probe, args=(node, stop, gaps[node["name"]]), daemon=True).start()
    time.sleep(3)
    for each in gaps.values():
        each.clear()
    elections = [lab.elections(node) for node in nodes]
    began = time.monotonic()
    last, timers = (first, []) if options.copy else send(lab, body, options.kill)
    for node in nodes:
        absent = "/v1/lookup?name=absent{}.earth."
        while call(node, absent.format(time.monotonic_ns()))[1].get("serial") != last:
            time.sleep(0.1)
    print(f"{edits} edits: every node has serial {last} at {time.monotonic() - began:.1f} s")
    for timer in timers:
        timer.join()
    time.sleep(8)
    stop.set()
    for node, before in zip(lab.endpoints()["nodes"], elections):
        waits = sorted(gaps[node["name"]])
        peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())
        print(
            f"{node['name']}: tickets p99 {waits[len(waits) * 99 // 100]:.2f} s,",
            f"longest {waits[-1]:.2f} s; {lab.elections(node) - before} leaders seen;",
            f"peak memory {int(peak[1]) >> 10} MiB",
        )
    if options.ixfr:
        origin, replica = (transfer(lab, nodes[index], first) for index in (1, 4))
        assert (last - first) % 2**32 == 1 and origin == replica and len(origin) == edits + 4
        print("IXFR gives the same, whole transaction at the origin and at the replica")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="holds earth.zone and edits.jsonl")
    parser.add_argument("dir", type=Path, help="for the lab")
    parser.add_argument("--edits", type=int, default=2_400_000)
    parser.add_argument("--kill", action="append", default=[], metavar="NODE@SECONDS")
    parser.add_argument("--copy", action="store_true", help="time a full copy instead")
    parser.add_argument("--heap", help="of every node but the one that is sent it, such as 96m")
    parser.add_argument("--ixfr", action="store_true")
    options = parser.parse_args()
    options.dir.mkdir(parents=True, exist_ok=True)
    scenario = options.dir / "huge.toml"
    seeded = json.dumps(not options.copy)
    scenario.write_text(SCENARIO.format(seeded=seeded, data=options.data.resolve(), home=HOME))
    lab = Lab(options.dir)
    lab.run("up", scenario)
    try:
        measure(lab, options)
    finally:
        lab.run("down")


if __name__ == "__main__":
    main()
