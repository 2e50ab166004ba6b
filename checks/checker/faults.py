"""Seeded faults for a lab on this machine. Each ends with every node answering again."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from checker.site import Site, Web
from checker.workload import BULK, FIRST_SERIAL, STALE_AFTER_S
from checker.writers import Huge
from harness.machine import await_true

RECOVERY_S = 300
PROGRAM = Path(__file__).resolve().parents[2] / "bin" / "interisland"


def lab(folder: Path, *words: object) -> None:
    command = [PROGRAM, "lab", *map(str, words), "--dir", folder / "lab"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class Faults:
    def __init__(self, folder: Path, site: Site) -> None:
        self.folder, self.site = folder, site
        self.chance, self.web = site.random("faults"), Web(site, 2)
        self.log = (folder / "faults.txt").open("w", buffering=1)

    def strike(self, count: int) -> None:
        """Deals from a shuffled deck, so that a run of eight faults has every kind."""
        kinds = [self.kill, self.pause, self.kill_island, self.empty, self.older, self.forget]
        kinds += [self.kill_relay, self.outage]
        for number in range(count):
            if number % len(kinds) == 0:
                self.chance.shuffle(kinds)
            island = self.chance.choice(["tharsis", "tharsis", "earth"])
            nodes = self.chance.sample(self.site.of(island), 3)
            if self.chance.random() < 0.5:
                nodes.sort(key=self._leader(island).__ne__)
            kinds[number % len(kinds)](nodes)

    def kill(self, nodes: list[str]) -> None:
        with self._fault("kill", nodes[0]), self._dead(nodes[0]):
            self._linger()

    def pause(self, nodes: list[str]) -> None:
        with self._fault("pause", nodes[0]), self._paused(nodes[0]):
            self._linger()

    def kill_island(self, nodes: list[str]) -> None:
        with self._fault("kill-island", *nodes), self._dead(*nodes):
            self._linger()

    def kill_relay(self, _: list[str]) -> None:
        with self._fault("kill-relay", "orbiter"), self._dead("orbiter"):
            self._linger()

    def empty(self, nodes: list[str]) -> None:
        with self._fault("empty-folder", nodes[0]), self._dead(nodes[0]):
            self._replace_data(nodes[0], None)

    def older(self, nodes: list[str]) -> None:
        copy = self._copy_data(nodes[0])
        with self._fault("older-folder", nodes[0]), self._dead(nodes[0]):
            self._replace_data(nodes[0], copy)

    def forget(self, nodes: list[str]) -> None:
        """Two nodes save writes while the third lags. One dies, and the other forgets them."""
        witness, forgetful, lagging = nodes
        copy = self._copy_data(forgetful) if self.chance.random() < 0.5 else None
        with self._fault("forgetful-majority", *nodes):
            with self._paused(lagging):
                time.sleep(2)
                self._kill(witness, forgetful)
                self._replace_data(forgetful, copy)
                lab(self.folder, "start", forgetful)
            time.sleep(5)
            lab(self.folder, "start", witness)

    def outage(self, _: list[str]) -> None:
        ends = "orbiter", self.chance.choice(["earth", "tharsis"])
        with self._fault("link-outage", "-".join(ends)):
            lab(self.folder, "link", "down", *ends)
            time.sleep(STALE_AFTER_S + 4)
            lab(self.folder, "link", "up", *ends)

    def strike_huge(self) -> None:
        """Kills leaders and whole islands ever later in the huge transaction, until it is through.

        The waits grow by half, so the last kill that comes in time falls in its last third.
        """
        huge, wait_s, done = Huge(self.site), 0.5, threading.Event()
        lab(self.folder, "link", "down", "orbiter", "tharsis")
        while not done.is_set():
            uploaded, ended = threading.Event(), threading.Event()

            def send(node: str = self._leader("earth")) -> None:
                if huge.send(node, uploaded.set):
                    done.set()
                uploaded.set()
                ended.set()

            threading.Thread(target=send).start()
            uploaded.wait()
            if not ended.wait(wait_s) and not self._shows_huge("earth"):
                self._kill_in_huge("earth")
            ended.wait()
            wait_s *= 1.5
        lab(self.folder, "link", "up", "orbiter", "tharsis")
        wait_s = 2
        while wait_s < RECOVERY_S:
            time.sleep(wait_s)
            if self._shows_huge("tharsis"):
                return
            self._kill_in_huge("tharsis")
            wait_s *= 1.5

    def _kill_in_huge(self, island: str) -> None:
        whole = self.chance.random() < 0.5
        nodes = self.site.of(island) if whole else [self._leader(island)]
        with self._fault("kill-in-huge", *nodes), self._dead(*nodes):
            pass

    def _shows_huge(self, island: str) -> bool:
        zones = [z for node in self.site.of(island) for z in self._status(node).get("zones", [])]
        return any(zone["zone"] == BULK and zone["serial"] != FIRST_SERIAL for zone in zones)

    @contextmanager
    def _fault(self, kind: str, *targets: str) -> Iterator[None]:
        start = time.time()
        yield
        print(f"{start:.3f} {time.time():.3f} {kind} {','.join(targets)}", file=self.log)
        await_true(
            f"all nodes to answer after {kind} of {targets}",
            lambda: all(self._status(node).get("answering") for node in self.site.nodes),
            RECOVERY_S,
        )
        time.sleep(1.5)

    @contextmanager
    def _dead(self, *nodes: str) -> Iterator[None]:
        self._kill(*nodes)
        yield
        for node in nodes:
            lab(self.folder, "start", node)

    @contextmanager
    def _paused(self, node: str) -> Iterator[None]:
        pid = self._process(node)["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def _kill(self, *nodes: str) -> None:
        for pid in [self._process(node)["pid"] for node in nodes]:
            os.kill(pid, signal.SIGKILL)
        time.sleep(0.2)
        for node in nodes:
            await_true(f"{node} to end", lambda: self._has_ended(node), RECOVERY_S)

    def _has_ended(self, node: str) -> bool:
        try:
            return len(os.listdir(f"/proc/{self._process(node)['pid']}/task")) <= 1
        except OSError:
            return True

    def _copy_data(self, node: str) -> Path:
        copy = self.folder / "older-data"
        with self._fault("pause", node), self._paused(node):
            time.sleep(0.2)
            shutil.copytree(self._process(node)["data"], copy)
        return copy

    def _replace_data(self, node: str, copy: Path | None) -> None:
        data = Path(self._process(node)["data"])
        shutil.rmtree(data)
        if copy:
            copy.rename(data)
        else:
            data.mkdir()

    def _linger(self) -> None:
        time.sleep(self.chance.uniform(0.2, 3))

    def _process(self, name: str) -> dict:
        endpoints = json.loads((self.folder / "lab" / "endpoints.json").read_text())
        return next(p for p in endpoints["nodes"] + endpoints["relays"] if p["name"] == name)

    def _status(self, node: str) -> dict:
        return self.web.call(node, "/v1/status")["reply"]

    def _leader(self, island: str) -> str:
        nodes = self.site.of(island)
        return next((n for n in nodes if self._status(n).get("role") == "leader"), nodes[0])
