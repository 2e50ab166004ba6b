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


def lab(folder: Path, *words: object, program: Path = PROGRAM, **environment: str) -> None:
    command = [program, "lab", *map(str, words), "--dir", folder / "lab"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL, env=os.environ | environment)


class Faults:
    def __init__(self, folder: Path, site: Site) -> None:
        self.folder, self.site = folder, site
        self.chance, self.web = site.random("faults"), Web(site, 2)
        self.log = (folder / "faults.txt").open("w", buffering=1)
        self.members = site.members
        # For the processes that run another version.
        self.programs: dict[str, Path] = {}
        self.environments: dict[str, dict[str, str]] = {}

    def strike(self, count: int) -> None:
        """Deals from a shuffled deck, so that a run of eight faults has every kind."""
        kinds = [self.kill, self.pause, self.kill_island, self.empty, self.older, self.forget]
        kinds += [self.kill_relay, self.outage]
        for number in range(count):
            if number % len(kinds) == 0:
                self.chance.shuffle(kinds)
            island = self.chance.choice(["tharsis", "tharsis", "earth"])
            nodes = self.chance.sample(self.site.founders(island), 3)
            if self.chance.random() < 0.5:
                nodes.sort(key=self.leader(island).__ne__)
            kinds[number % len(kinds)](nodes)

    def kill(self, nodes: list[str]) -> None:
        with self.fault("kill", nodes[0]), self.dead(nodes[0]):
            self._linger()

    def pause(self, nodes: list[str]) -> None:
        with self.fault("pause", nodes[0]), self._paused(nodes[0]):
            self._linger()

    def kill_island(self, nodes: list[str]) -> None:
        with self.fault("kill-island", *nodes), self.dead(*nodes):
            self._linger()

    def kill_relay(self, _: list[str]) -> None:
        with self.fault("kill-relay", "orbiter"), self.dead("orbiter"):
            self._linger()

    def empty(self, nodes: list[str]) -> None:
        with self.fault("empty-folder", nodes[0]), self.dead(nodes[0]):
            self.replace_data(nodes[0], None)

    def older(self, nodes: list[str]) -> None:
        copy = self._copy_data(nodes[0])
        with self.fault("older-folder", nodes[0]), self.dead(nodes[0]):
            self.replace_data(nodes[0], copy)

    def forget(self, nodes: list[str]) -> None:
        """Two nodes save writes while the third lags. One dies, and the other forgets them."""
        witness, forgetful, lagging = nodes
        copy = self._copy_data(forgetful) if self.chance.random() < 0.5 else None
        with self.fault("forgetful-majority", *nodes):
            with self._paused(lagging):
                time.sleep(2)
                self.stop(witness, forgetful)
                self.replace_data(forgetful, copy)
                self.start(forgetful)
            time.sleep(5)
            self.start(witness)

    def outage(self, _: list[str]) -> None:
        island = self.chance.choice(["earth", "tharsis"])
        with self.fault("link-outage", f"orbiter-{island}"), self.cut_off(island):
            time.sleep(STALE_AFTER_S + 4)

    @contextmanager
    def cut_off(self, island: str) -> Iterator[None]:
        lab(self.folder, "link", "down", "orbiter", island)
        yield
        lab(self.folder, "link", "up", "orbiter", island)

    def restart_island(self, island: str) -> None:
        """For after the clients have stopped, so it is not listed as a fault."""
        with self.dead(*self.site.founders(island)):
            pass
        self._await_answers(f"a restart of {island}")

    def strike_huge(self) -> None:
        """Kills leaders and whole islands ever later in the huge transaction, until it is through.

        The waits grow by half, so the last kill that comes in time falls in its last third.
        """
        huge, wait_s, done = Huge(self.site), 0.5, threading.Event()
        lab(self.folder, "link", "down", "orbiter", "tharsis")
        while not done.is_set():
            uploaded, ended = threading.Event(), threading.Event()

            def send(node: str = self.leader("earth")) -> None:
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
        nodes = self.site.founders(island) if whole else [self.leader(island)]
        with self.fault("kill-in-huge", *nodes), self.dead(*nodes):
            pass

    def _shows_huge(self, island: str) -> bool:
        zones = [z for node in self.site.of(island) for z in self.status(node).get("zones", [])]
        return any(zone["zone"] == BULK and zone["serial"] != FIRST_SERIAL for zone in zones)

    @contextmanager
    def fault(self, kind: str, *targets: str) -> Iterator[None]:
        start = time.time()
        yield
        print(f"{start:.3f} {time.time():.3f} {kind} {','.join(targets)}", file=self.log)
        self._await_answers(f"{kind} of {targets}")
        time.sleep(1.5)

    def _await_answers(self, cause: str) -> None:
        await_true(
            f"all nodes to answer after {cause}",
            lambda: all(self.status(node).get("answering") for node in self.members),
            RECOVERY_S,
        )

    @contextmanager
    def dead(self, *nodes: str, by: int = signal.SIGKILL) -> Iterator[None]:
        self.stop(*nodes, by=by)
        yield
        for node in nodes:
            self.start(node)

    def start(self, node: str) -> None:
        program = self.programs.get(node, PROGRAM)
        lab(self.folder, "start", node, program=program, **self.environments.get(node, {}))

    @contextmanager
    def _paused(self, node: str) -> Iterator[None]:
        pid = self.process(node)["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def stop(self, *nodes: str, by: int = signal.SIGKILL) -> None:
        for pid in [self.process(node)["pid"] for node in nodes]:
            os.kill(pid, by)
        time.sleep(0.2)
        for node in nodes:
            await_true(f"{node} to end", lambda: self._has_ended(node), RECOVERY_S)

    def _has_ended(self, node: str) -> bool:
        try:
            return len(os.listdir(f"/proc/{self.process(node)['pid']}/task")) <= 1
        except OSError:
            return True

    def _copy_data(self, node: str) -> Path:
        copy = self.folder / "older-data"
        with self.fault("pause", node), self._paused(node):
            time.sleep(0.2)
            shutil.copytree(self.process(node)["data"], copy)
        return copy

    def replace_data(self, node: str, copy: Path | None) -> None:
        data = Path(self.process(node)["data"])
        shutil.rmtree(data)
        if copy:
            copy.rename(data)
        else:
            data.mkdir()

    def _linger(self) -> None:
        time.sleep(self.chance.uniform(0.2, 3))

    def process(self, name: str) -> dict:
        endpoints = json.loads((self.folder / "lab" / "endpoints.json").read_text())
        return next(p for p in endpoints["nodes"] + endpoints["relays"] if p["name"] == name)

    def status(self, node: str) -> dict:
        return self.web.call(node, "/v1/status")["reply"]

    def leader(self, island: str) -> str:
        nodes = [node for node in self.site.of(island) if node in self.members]
        return next((n for n in nodes if self.status(n).get("role") == "leader"), nodes[0])
