"""Where the time of a worst day goes: when each gateway finished a phase, and what it did."""

import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from harness.lab import Lab
from harness.load import Figures
from harness.machine import Failure, Server, ThreadUse
from harness.threads import UNUSED, kind_of
from harness.workload import Workload

PERIOD_S = 0.1
SHARES = 0.5, 0.9, 1.0

# The kernel's time on these threads is counted as sending and receiving.
SENDERS = "dns", "fence-port", "peer-in", "peer-out", "link", "link-socket", "tickets"

# Seconds, by kind of thread and activity.
Spent = dict[tuple[str, str], float]


@dataclass
class Sample:
    at: float
    link_bytes: dict[str, int]
    serials: dict[str, int]
    spent: dict[str, Spent]  # since the sample before


class Timeline:
    """Watches every gateway of a lab. Waits for the disk are sampled, and the rest counted."""

    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        self.samples: list[Sample] = []
        self.marks: dict[str, float] = {}
        self.last: dict[int, ThreadUse] = {}

    def mark(self, event: str, at: float | None = None) -> None:
        self.marks[event] = at or time.monotonic()

    @contextmanager
    def recording(self) -> Iterator[None]:
        ended = threading.Event()

        def record() -> None:
            while not ended.wait(PERIOD_S):
                with suppress(Failure, ValueError):  # The lab is rewriting its list of nodes.
                    self._sample()

        recorder = threading.Thread(target=record)
        recorder.start()
        try:
            yield
        finally:
            ended.set()
            recorder.join()

    def _sample(self) -> None:
        servers = self.lab.servers("earth") + self.lab.servers()
        now, link_bytes = time.monotonic(), self.lab.link_bytes()
        gap = now - self.samples[-1].at if self.samples else 0
        serials = {server.name: server.serial() for server in servers}
        spent = {server.name: self._spent(server, gap) for server in servers}
        self.samples.append(Sample(now, link_bytes, serials, spent))

    def _spent(self, server: Server, gap: float) -> Spent:
        spent: Spent = defaultdict(float)
        for number, now in server.threads().items():
            then, kind = self.last.get(number, UNUSED), kind_of(now.name)
            self.last[number] = now
            ran = now.cpu_seconds - then.cpu_seconds
            kernel = ran - (now.user_seconds - then.user_seconds) if kind in SENDERS else 0
            spent[kind, "computing"] += ran - kernel
            spent[kind, "sending"] += kernel
            spent[kind, "awaiting a core"] += now.queued_seconds - then.queued_seconds
            spent[kind, "on disk"] += gap * now.on_disk
        return spent

    def _times(self, since: float, progress: Callable[[Sample], float]) -> list[float | None]:
        """The seconds until half, nine tenths and all of some work was done."""
        later = [sample for sample in self.samples if sample.at >= since]
        return [
            next((round(each.at - since, 1) for each in later if progress(each) >= share), None)
            for share in SHARES
        ]

    def _use(self, names: list[str], since: float, seconds: float | None) -> Figures:
        """The gateways' mean, in % of one core: of all threads, and of the one that applies."""
        total: Spent = defaultdict(float)
        for sample in self.samples:
            if since < sample.at <= since + (seconds or 0):
                for name in names:
                    for key, spent in sample.spent[name].items():
                        total[key] += spent
        activities = "computing", "sending", "on disk", "awaiting a core"

        def percent(kind: str | None) -> list[int]:
            return [
                round(
                    100
                    * sum(s for (k, a), s in total.items() if a == activity and kind in (None, k))
                    / (len(names) * (seconds or 1))
                )
                for activity in activities
            ]

        return {"all": percent(None), "state": percent("state"), "dns": percent("dns")}

    def _crossing(self, link: str, since: float, until: float) -> Figures:
        before, after = (
            next(each.link_bytes[link] for each in reversed(self.samples) if each.at <= moment)
            for moment in (since, until)
        )
        carried = max(1, after - before)
        # Heartbeats never stop, so the last thousandth is not waited for.
        times = self._times(since, lambda each: 1.001 * (each.link_bytes[link] - before) / carried)
        return {"bytes": carried, "done_s": times}

    def figures(self, workload: Workload, killed: str | None) -> Figures:
        """Each `done_s` is for half, nine tenths and all of the work. Each `use` is up to nine
        tenths, and lists computing, sending, on disk and awaiting a core."""
        first, last, marks = workload.first_serial, workload.last_serial, self.marks

        def applying(island: str, since: float, without: str | None = None) -> Figures:
            names = [each.name for each in self.lab.servers(island) if each.name != without]
            done = {
                name: self._times(
                    since, lambda each, name=name: (each.serials[name] - first) / (last - first)
                )
                for name in names
            }
            most = max(times[1] or 0 for times in done.values())
            return {"done_s": done, "use": self._use(names, since, most)}

        sending = self._crossing("earth>orbiter", marks["contact"], marks["sent"])
        earth = [server.name for server in self.lab.servers("earth")]
        figures = {
            "saving": applying("earth", marks["posting"]),
            "sending": sending | {"use": self._use(earth, marks["contact"], sending["done_s"][1])},
            "arriving": self._crossing("orbiter>tharsis", marks["light"], marks["current"]),
            "draining": applying("tharsis", marks["light"], killed),
        }
        if killed:
            took = round(marks["back"] - marks["restart"], 1)
            figures["returning"] = {"s": took, "use": self._use([killed], marks["restart"], took)}
        return figures
