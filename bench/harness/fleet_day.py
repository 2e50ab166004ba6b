"""The events of a fleet's day on real processes, and what each costs headquarters."""

import math
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from statistics import median_high
from typing import Any

from harness import command
from harness.fleet_hosts import Host
from harness.fleet_lab import FleetLab
from harness.machine import Failure

PATIENCE_S = 1800
IDLE_S = 60
CUT_GROUPS = 10


class Day:
    def __init__(self, lab: FleetLab) -> None:
        self.lab = lab
        self.figures: dict[str, Any] = {}
        self.novices: list[Host] = []

    @contextmanager
    def event(self, name: str) -> Iterator[None]:
        """CPU time and writes are those of the gateway that leads at the end."""
        lab, start = self.lab, time.monotonic()
        self.figures = {"event": name}
        used = {at.name: (at.cpu_seconds(), at.written_bytes()) for at, _ in lab.headquarters()}
        before = lab.link_bytes()
        yield
        seconds, after, (leader, _) = time.monotonic() - start, lab.link_bytes(), lab.leader()
        ways = [(("hq", site), (site, "hq")) for site in lab.rates]
        carried = [sum(after[way] - before[way] for way in both) for both in ways]
        self.figures |= {
            "seconds": round(seconds, 1),
            "median_link_bytes": median_high(carried),
            "leader_cpu_ms": round(1000 * (leader.cpu_seconds() - used[leader.name][0])),
            "leader_written_kb": round((leader.written_bytes() - used[leader.name][1]) / 1000),
            "leader_mib": leader.resident_mib(),
        }
        command.print_json(self.figures)

    def waits(self, sites: list[Host], done: Callable[[Host], object]) -> dict[str, float]:
        """The seconds until the condition holds at each site."""
        start = time.monotonic()

        def wait(site: Host) -> tuple[str, float]:
            while not done(site):
                waited = time.monotonic() - start
                if waited > PATIENCE_S:
                    raise Failure(f"{site.island} is late in {self.figures}")
                time.sleep(0.02 + waited / 50)
            return site.island, time.monotonic() - start

        with ThreadPoolExecutor(len(sites)) as pool:
            return dict(pool.map(wait, sites))

    def note(self, name: str, values: dict[str, float]) -> None:
        """Keeps the highest value at each rate of link."""
        worst = self.figures.setdefault(name, {})
        for site, rate in sorted(self.lab.rates.items(), key=lambda each: each[1]):
            if site in values:
                worst[rate] = max(worst.get(rate, 0), round(values[site], 2))

    def await_current(self, sites: list[Host]) -> dict[str, float]:
        waits = self.waits(sites, lambda site: site.has(self.lab.shared))
        self.note("current_s", waits)
        return waits

    def misses(self, host: int) -> None:
        asked: set[str] = set()

        def answered(site: Host) -> bool:
            if site.island not in asked:
                asked.add(site.island)
                site.ask(self.lab.on_demand, host)
            return site.is_answered()

        self.note("answered_s", self.waits(self.lab.sites, answered))

    def updates(self, sites: list[Host]) -> None:
        """Five that are each followed to the sites, and then 200 at 20 a second."""
        lab, (_, url), took = self.lab, self.lab.leader(), []
        for number in range(205):
            time.sleep(3 if number < 5 else 0.05)
            start = time.monotonic()
            lab.shared.edit(url, lab.token)
            took.append(round(1000 * (time.monotonic() - start), 1))
            if number < 5:
                self.await_current(sites)
        took.sort()
        self.figures["acknowledged_ms"] = {"p50": took[102], "p99": took[202], "most": took[-1]}
        self.waits(sites, lambda site: site.has(lab.shared))

    def join(self) -> None:
        self.novices.append(self.lab.join())
        time.sleep(10)
        self.novices[-1].ask(self.lab.zones[self.lab.sites[0].island])

    def kill_leader(self) -> None:
        leader, _ = self.lab.leader()
        leader.kill()
        self.misses(len(self.lab.on_demand.hosts) - 1)
        self.lab.restart(leader)

    def cut(self, sites: list[Host], edits: int) -> None:
        """The sites go at different serials. Their hosts go on asking and updating."""
        lab, (_, url) = self.lab, self.lab.leader()
        for group in range(CUT_GROUPS):
            for site in sites[group::CUT_GROUPS]:
                lab.set_link(site, "down")
                lab.zones[site.island].edit(site.url, lab.token)
                site.ask(lab.on_demand if group else lab.zones[sites[-1].island])
            lab.shared.edit(url, lab.token, math.ceil(edits / CUT_GROUPS))
            lab.on_demand.edit(url, lab.token)
            time.sleep(1)
        time.sleep(IDLE_S)

    def bring_back(self, sites: list[Host]) -> None:
        for site in sites:
            self.lab.set_link(site, "up")
        self.await_current(sites)

    def settle(self) -> list[str]:
        """Waits for every change and ticket, and gives what was wrong."""
        lab = self.lab
        sites, headquarters = lab.sites + self.novices, Host("hq", lab.leader()[1])
        self.waits(sites, lambda site: site.has(lab.shared) and site.is_answered())
        self.waits([headquarters], lambda at: all(map(at.has, lab.zones.values())))
        hosts = [*sites, headquarters]
        faults = [fault for host in hosts for fault in host.faults]
        self.figures |= {
            "answers_checked": sum(host.answers for host in hosts),
            "tickets_answered": sum(host.tickets for host in hosts),
            "faults": faults[:10],
        }
        return faults


def run(options: Namespace, home: Path) -> bool:
    with FleetLab(options, home) as lab:
        day, live = Day(lab), lab.sites[::7]
        cut = [site for site in lab.sites if site not in live]
        if options.absent:
            with day.event("enter_absent"):
                lab.enter_absent(options.absent)
                _, leader = lab.leader()
                day.note("known_s", day.waits(lab.sites, lambda at: lab.knows_the_plan(at, leader)))
        time.sleep(20)
        with day.event("misses"):
            day.misses(0)
        with day.event("idle"):
            time.sleep(IDLE_S)
        with day.event("join"):
            day.join()
        with day.event("updates"):
            day.updates(lab.sites)
        with day.event("burst"):
            lab.shared.edit(lab.leader()[1], lab.token, options.burst)
            day.await_current(lab.sites)
        time.sleep(20)
        with day.event("killed_leader"):
            day.kill_leader()
        with day.event("cuts"):
            day.cut(cut, options.burst // 10)
        with day.event("idle_beside_silent"):
            time.sleep(IDLE_S)
        with day.event("updates_beside_silent"):
            day.updates(live)
        with day.event("return"):
            day.bring_back(cut)
        with day.event("end"):
            return not day.settle()
