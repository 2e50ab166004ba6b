"""P7 by the emulator's counters, on a lab that has settled.

Hosts ask for long random names while Earth is cut off, so that all stay outstanding. No encoding
can request one in fewer bytes than it has randomness, and so a second request shows on the link.
"""

import base64
import json
import time
import urllib.request
from functools import partial

from checker.answers import Seen
from checker.faults import Faults
from checker.record import Record
from checker.site import Site, Web, run_threads
from checker.workload import ON_DEMAND
from harness.machine import await_true

NAMES = 1000
LABELS = 3
RANDOM_BYTES_A_LABEL = 35
RANDOM_BYTES = NAMES * LABELS * RANDOM_BYTES_A_LABEL

THREADS_A_NODE = 4
PATIENCE_S = 120

# Requests leave within a second, and their spare repairs within another three.
DRAIN_S = 4


def run(site: Site, faults: Faults) -> None:
    chance, events, nodes = site.random("probe"), site.events("probe"), site.founders("tharsis")

    def label() -> str:
        return base64.b32encode(chance.randbytes(RANDOM_BYTES_A_LABEL)).decode().lower()

    names = [".".join([*(label() for _ in range(LABELS)), ON_DEMAND]) for _ in range(NAMES)]

    def measure(phase: str, asks: list[tuple[str, str]], before: int) -> int:
        run_threads(
            [
                partial(_ask, site, node, kind, f"{phase} {node}", names[share::THREADS_A_NODE])
                for node, kind in asks
                for share in range(THREADS_A_NODE)
            ]
        )
        time.sleep(DRAIN_S)
        after = _bytes_sent(site)
        events.add("probe", phase=phase, bytes=after - before)
        return after

    with faults.cut_off("earth"):
        time.sleep(DRAIN_S)
        sent = measure("first", [(nodes[0], "A")], _bytes_sent(site))
        sent = measure("other hosts", list(zip(nodes, ["A", "TXT", "AAAA"])), sent)
        faults.restart_island("tharsis")
        measure("a restart", [(nodes[-1], "A")], sent)


def _ask(site: Site, node: str, kind: str, requester: str, names: list[str]) -> None:
    web = Web(site)
    for name in names:
        call = partial(web.call, node, f"/v1/lookup?name={name}&type={kind}", requester)
        await_true(f"a ticket from {node}", lambda: call()["code"] == 202, PATIENCE_S)


def _bytes_sent(site: Site) -> int:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"{site.emulator}/v1/links", timeout=PATIENCE_S) as reply:
        return sum(link["bytes"] for link in json.load(reply) if link["from"] == "tharsis")


def check(record: Record, seen: Seen) -> None:
    for event in record.events["probe"]:
        seen.counts[f"probe bytes, {event['phase']}"] = event["bytes"]
        if event["phase"] == "first":
            if event["bytes"] < RANDOM_BYTES:
                seen.findings.add("P7 the requests did not show on the link", event)
        elif event["bytes"] > RANDOM_BYTES / 2:
            seen.findings.add("P7 the link carried outstanding names again", event)
