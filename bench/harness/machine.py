"""Processes, processors and files on this machine."""

import os
import re
import signal
import socket
import sys
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from harness import wire

BENCH = Path(__file__).resolve().parent.parent
CACHE = Path(os.environ.get("INTERISLAND_BENCH_CACHE", BENCH.parent / "work" / "bench"))
NODES = 3
TICKS = os.sysconf("SC_CLK_TCK")
BEGAN = time.monotonic()


class Failure(Exception):
    """The run cannot go on."""


def note(text: str) -> None:
    print(f"[{time.monotonic() - BEGAN:5.0f} s] {text}", file=sys.stderr, flush=True)


def await_true(what: str, condition: Callable[[], object], seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise Failure(f"waited {seconds:.0f} s for {what}")
        time.sleep(0.02)


def parse_cpus(text: str) -> list[int]:
    spans = (part.split("-") for part in text.split(","))
    return [cpu for span in spans for cpu in range(int(span[0]), int(span[-1]) + 1)]


def format_cpus(cpus: Iterable[int]) -> str:
    return ",".join(map(str, cpus))


def pinned(cpus: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", format_cpus(cpus), *map(str, command)]


@dataclass
class Layout:
    """Who runs where. On a small machine the lists overlap."""

    nodes: list[list[int]]
    load: list[int]
    origin: list[list[int]]
    rest: list[int]

    def may_spin(self, threads: int) -> bool:
        """Whether each thread of the load has a processor that nothing else needs."""
        others = {cpu for share in (*self.nodes, *self.origin, self.rest) for cpu in share}
        return len(set(self.load) - others) >= threads

    @staticmethod
    def of(cpus: list[int], cores: int, load_threads: int) -> "Layout":
        def share(pool: list[int]) -> list[list[int]]:
            places = (range(n * cores, (n + 1) * cores) for n in range(NODES))
            return [sorted({pool[at % len(pool)] for at in place}) for place in places]

        spare = cpus[NODES * cores :] or cpus
        rest = spare[load_threads:] or spare
        return Layout(share(cpus), spare[:load_threads], share(rest), rest[NODES * cores :] or rest)


def exchange(address: str, query: bytes, seconds: float = 0.1) -> bytes:
    """One question over UDP. Empty means no reply."""
    host, port = address.split(":")
    with socket.socket(type=socket.SOCK_DGRAM) as client, suppress(OSError):
        client.settimeout(seconds)
        client.connect((host, int(port)))
        client.send(query)
        return client.recv(4096)
    return b""


def _stat(pid: int | str) -> list[str]:
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


@dataclass
class ThreadUse:
    name: str
    cpu_seconds: float
    turns: int
    user_seconds: float = 0
    queued_seconds: float = 0
    on_disk: bool = False


@dataclass
class Server:
    """A DNS server that this run started. One that forks is measured as its process group.

    Its CPU time includes that of `arrivals`, the kernel's threads that take its packets in.
    """

    name: str
    dns: str
    pid: int
    forks: bool = False
    arrivals: list[int] = field(default_factory=list)

    def serial(self, zone: str = "earth.") -> int:
        """0 if it does not answer."""
        return wire.serial_in(exchange(self.dns, wire.question(zone, wire.TYPES["SOA"])))

    def _pids(self) -> list[int]:
        if not self.forks:
            return [self.pid, *self.arrivals]
        found = list(self.arrivals)
        for entry in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                if os.getpgid(int(entry)) == self.pid:
                    found.append(int(entry))
        return found

    def _total(self, measure: Callable[[int], float]) -> float:
        total = 0.0
        for pid in self._pids():
            with suppress(OSError):
                total += measure(pid)
        return total

    def _mebibytes(self, file: str, key: str) -> int:
        def read(pid: int) -> int:
            text = Path(f"/proc/{pid}/{file}").read_text()
            return sum(map(int, re.findall(rf"^{key}:\s+(\d+)", text, re.M)))

        return round(self._total(read) / 1024)

    def cpu_seconds(self) -> float:
        return self._total(lambda pid: sum(map(int, _stat(pid)[11:15])) / TICKS)

    def threads(self) -> dict[int, ThreadUse]:
        """What each live thread has used since it began, by its number."""
        found = {}
        for pid in self._pids():
            for task in Path(f"/proc/{pid}/task").glob("*"):
                with suppress(OSError, ValueError):
                    nanos, queued, turns = map(int, (task / "schedstat").read_text().split())
                    name = (task / "comm").read_text().strip()
                    stat = _stat(f"{pid}/task/{task.name}")
                    found[int(task.name)] = ThreadUse(
                        name,
                        nanos / 1e9,
                        turns,
                        int(stat[11]) / TICKS,
                        queued / 1e9,
                        stat[0] == "D",
                    )
        return found

    def written_bytes(self) -> float:
        """What it has handed to the disk, whether or not that has been written out yet."""

        def read(pid: int) -> int:
            return int(
                re.findall(r"^write_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text(), re.M)[0]
            )

        return self._total(read)

    def resident_mib(self) -> int:
        return self._mebibytes(*(("smaps_rollup", "Pss") if self.forks else ("status", "VmRSS")))

    def peak_mib(self) -> int:
        """For a server that forks, only its present size: sample it."""
        return self.resident_mib() if self.forks else self._mebibytes("status", "VmHWM")

    def age_seconds(self) -> float:
        return time.clock_gettime(time.CLOCK_BOOTTIME) - int(_stat(self.pid)[19]) / TICKS

    def kill(self) -> None:
        with suppress(ProcessLookupError):
            (os.killpg if self.forks else os.kill)(self.pid, signal.SIGKILL)
