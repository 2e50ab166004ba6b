"""What every client needs: the lab's addresses and keys, the workload, and when to stop."""

import http.client
import json
import multiprocessing
import os
import random
import socket
import ssl
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from checker.record import Events, island_of
from checker.workload import Workload

PATIENCE_S = 8


class Site:
    def __init__(self, folder: Path, endpoints: Path, slowness: float) -> None:
        self.slowness = slowness
        lab = json.loads(endpoints.read_text())
        self.workload, self.record = Workload.read(folder), folder / "record"
        # While this file exists, an earlier version runs, and gets no unusual input.
        self.mixed = folder / "mixed"
        self.token, self.tsig = lab["token"], lab["tsig"]
        gateways, self.emulator = lab["nodes"] + lab["spares"], lab["emulator"]
        self.urls = {each["name"]: urlsplit(each["http"]) for each in gateways + lab["relays"]}
        self.nodes = [node["name"] for node in gateways]
        # Clients ask the spares too, which are members only for a while.
        self.members = [node["name"] for node in lab["nodes"]]
        self.dns: dict[str, tuple[str, int]] = {}
        for node in gateways:
            host, _, port = node["dns"].rpartition(":")
            self.dns[node["name"]] = socket.gethostbyname(host), int(port)
        self.tls = None
        if lab.get("certificate"):
            self.tls = ssl.create_default_context(cadata=lab["certificate"])
        self.started = time.monotonic()
        self.stop_asking = multiprocessing.RawValue("b", False)
        self.stop_watching = multiprocessing.RawValue("b", False)

    def of(self, island: str) -> list[str]:
        return [node for node in self.nodes if island_of(node) == island]

    def founders(self, island: str) -> list[str]:
        return [node for node in self.of(island) if node in self.members]

    def events(self, name: str) -> Events:
        return Events(self.record / f"{name}.jsonl")

    def random(self, purpose: str) -> random.Random:
        return random.Random(f"{self.workload.seed} {purpose}")


def every(seconds: float, stop: Any) -> Iterator[int]:
    count = 0
    while not stop.value:
        yield count
        count += 1
        time.sleep(seconds)


def run_threads(jobs: list[Callable[[], None]]) -> None:
    """Runs the jobs side by side. One that throws ends the process, which fails the run."""

    def give_up(failure: Any) -> None:
        traceback.print_exception(failure.exc_value)
        os._exit(1)

    threading.excepthook = give_up
    threads = [threading.Thread(target=job) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


class Web:
    """One thread's HTTP connections. A call is never repeated, and code 0 means no reply."""

    def __init__(self, site: Site, patience_s: float = PATIENCE_S) -> None:
        self.site, self.patience_s = site, patience_s
        self.connections: dict[str, http.client.HTTPConnection] = {}

    def call(
        self, node: str, path: str, requester: str = "", body: Any = None, **headers: str
    ) -> dict[str, Any]:
        if node not in self.connections:
            where = self.site.urls[node].netloc
            self.connections[node] = (
                http.client.HTTPSConnection(where, timeout=self.patience_s, context=self.site.tls)
                if self.site.urls[node].scheme == "https"
                else http.client.HTTPConnection(where, timeout=self.patience_s)
            )
        connection, sent = self.connections[node], time.monotonic()
        if requester:
            headers["Requester"] = requester
        if body:
            headers["Authorization"] = f"Bearer {self.site.token}"
        try:
            connection.request("POST" if body else "GET", path, body, headers)
            response = connection.getresponse()
            code, reply = response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            code, reply = 0, {"error": repr(error)}
        return {"node": node, "sent": sent, "got": time.monotonic(), "code": code, "reply": reply}
