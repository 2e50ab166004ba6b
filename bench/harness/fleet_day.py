"""The events of a fleet's day on real processes, and what each costs headquarters."""

import math
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from statistics import median_high
from typing import Any

from harness import command, fleet_polls
from harness.fleet_hosts import Host, OneConnection, Zone
from harness.fleet_lab import FleetLab
from harness.machine import await_true, note

CALLS_AT_ONCE = 16
IDLE_S = 60
CUT_GROUPS = 10


class Day:
    def __init__(self, lab: FleetLab) -> None:
        self.lab = lab
        self.figures: dict[str, Any] = {}
        self.novices: list[Host] = []
        # Sites that share cores all work at the same moments, so the emptiest host is shown apart.
        crowds = Counter(site.address[0] for site in lab.sites)
        emptiest, _ = crowds.most_common()[-1]
        self.uncrowded = {site.island for site in lab.sites if site.address[0] == emptiest}

    @contextmanager
    def event(self, name: str) -> Iterator[None]:
        """CPU time and writes are those of the gateway that leads at the end."""
        lab = self.lab
        self.figures = {"event": name, "began": round(time.time(), 1)}
        used = {url: lab.usage(url) for _, url in lab.headquarters()}
        before, start = lab.link_bytes(), time.monotonic()
        yield
        seconds, after = time.monotonic() - start, lab.link_bytes()
        usages, (_, url) = {url: lab.usage(url) for url in used}, lab.leader()
        spent = {name: value - used[url][name] for name, value in usages[url].items()}
        ways = [(("hq", site), (site, "hq")) for site in lab.rates]
        carried = [sum(after[way] - before[way] for way in both) for both in ways]
        self.figures |= {
            "seconds": round(seconds, 1),
            "median_link_bytes": median_high(carried),
            "leader_cpu_ms": round(1000 * spent["cpu_seconds"]),
            "leader_written_kb": round(spent["written_bytes"] / 1000),
            "leader_mib": round(usages[url]["resident_bytes"] / 2**20),
        }
        command.print_json(self.figures)

    def note(self, name: str, values: dict[str, float]) -> None:
        """Keeps the highest median, 99th percentile and maximum at each rate of link."""
        worst = self.figures.setdefault(name, {})
        for rate in sorted(set(self.lab.rates.values())):
            if some := sorted(each for at, each in values.items() if self.lab.rates[at] == rate):
                now = [round(some[(len(some) - 1) * share // 100], 2) for share in (50, 99, 100)]
                worst[rate] = list(map(max, now, worst.get(rate, now)))

    def note_wave(self, name: str, began: float, waits: dict[str, float]) -> None:
        """Keeps when half, nine tenths and all of the sites were done, and which were last."""
        self.note(name, waits)
        if len(self.uncrowded) < len(self.lab.sites):
            self.note(f"uncrowded_{name}", {at: waits[at] for at in self.uncrowded & set(waits)})
        order = sorted(waits, key=waits.__getitem__)
        places = [(len(order) - 1) * share // 100 for share in (50, 90, 100)]
        tail = order[places[1] :]
        hosts = {site.island: site.address[0] for site in self.lab.sites}
        self.figures.setdefault("waves", []).append(
            {
                "began": round(began, 1),
                "done_s": [round(waits[order[place]], 2) for place in places],
                "last_tenth_by_rate": Counter(self.lab.rates[at] for at in tail),
                "last_tenth_by_host": dict(Counter(hosts[at] for at in tail).most_common(3)),
                "last": order[-1],
            }
        )

    def current(self, sites: list[Host]) -> dict[str, float]:
        return fleet_polls.await_current([(site, self.lab.shared, None) for site in sites])

    def await_current(self, sites: list[Host]) -> None:
        self.note_wave("current_s", time.time(), self.current(sites))

    def misses(self, host: int) -> None:
        questions = [(at, self.lab.on_demand, host) for at in self.lab.sites]
        self.note_wave("answered_s", time.time(), fleet_polls.await_answers(questions))

    def updates(self, sites: list[Host]) -> None:
        """Five that are each followed to the sites, and then 200 at 20 a second."""
        lab, (_, url), took = self.lab, self.lab.leader(), []
        web = OneConnection(lab.endpoints, url)
        for number in range(205):
            time.sleep(3 if number < 5 else 0.05)
            start = time.monotonic()
            lab.shared.edit(web, url)
            took.append(round(1000 * (time.monotonic() - start), 1))
            if number < 5:
                self.await_current(sites)
            if number == 4:
                self.figures["stream_began"] = round(time.time(), 1)
        self.figures["stream_ended"] = round(time.time(), 1)
        took.sort()
        self.figures["acknowledged_ms"] = {"p50": took[102], "p99": took[202], "most": took[-1]}
        self.note_wave("after_stream_s", time.time(), self.current(sites))

    def join(self) -> None:
        self.novices.append(self.lab.join())
        time.sleep(10)
        fleet_polls.ask([(self.novices[-1], self.lab.zones[self.lab.sites[0].island], None)])

    def kill_leader(self) -> None:
        leader, _ = self.lab.leader()
        self.lab.kill(leader)
        self.misses(len(self.lab.on_demand.hosts) - 1)
        self.lab.restart(leader)

    def cut(self, sites: list[Host], edits: int, one_popular: bool) -> None:
        """The sites go at different serials. Their hosts go on asking and updating."""
        lab, (_, url) = self.lab, self.lab.leader()

        def cut_off(site: Host) -> None:
            lab.set_link(site, "down")
            lab.zones[site.island].edit(lab.web, site.url)

        def missed(place: int) -> Zone:
            """The first group asks for another site's name: each of its own, or all of one."""
            other = sites[-1 if one_popular else place - 1]
            return lab.on_demand if place % CUT_GROUPS else lab.zones[other.island]

        places = range(len(sites))
        for group in range(CUT_GROUPS):
            for_each(cut_off, sites[group::CUT_GROUPS])
            fleet_polls.ask([(sites[at], missed(at), None) for at in places[group::CUT_GROUPS]])
            lab.shared.edit(lab.web, url, math.ceil(edits / CUT_GROUPS))
            lab.on_demand.edit(lab.web, url)
            time.sleep(1)
        time.sleep(IDLE_S)

    def bring_back(self, sites: list[Host]) -> None:
        """A site's wait counts from the return of its own link."""
        began, start, returned = time.time(), time.monotonic(), {}

        def connect() -> None:
            for site in sites:
                returned[site.island] = time.monotonic() - start
                self.lab.set_link(site, "up")

        with ThreadPoolExecutor(1) as pool:
            connecting = pool.submit(connect)
            waits = self.current(sites)
            connecting.result()
        self.figures["connected_in_s"] = round(max(returned.values()), 1)
        self.note_wave("current_s", began, {at: wait - returned[at] for at, wait in waits.items()})

    def settle(self) -> list[str]:
        """Waits for every change and ticket, and gives what was wrong."""
        lab = self.lab
        leader, url = lab.leader()
        sites, headquarters = lab.sites + self.novices, Host("hq", leader.dns, url, lab.web)
        self.current(sites)
        note("reading the inboxes")
        for_each(lambda at: await_true(f"{at.island}'s tickets", at.is_answered, 600), sites)
        note("asking headquarters for the sites' zones")
        fleet_polls.await_current([(headquarters, zone, None) for zone in lab.zones.values()])
        hosts = [*sites, headquarters]
        faults = [fault for host in hosts for fault in host.faults]
        self.figures |= {
            "answers_checked": sum(host.answers for host in hosts),
            "tickets_answered": sum(host.tickets for host in hosts),
            "refusals": sum(host.refusals for host in hosts),
            "faults": faults[:10],
        }
        return faults


def for_each(work: Callable[[Host], None], sites: list[Host]) -> None:
    with ThreadPoolExecutor(CALLS_AT_ONCE) as pool:
        list(pool.map(work, sites))


def run(options: Namespace, lab: FleetLab) -> bool:
    with lab:
        day, live = Day(lab), lab.sites[::7]
        cut = [site for site in lab.sites if site not in live]
        if options.absent:
            with day.event("enter_absent"):
                lab.enter_absent(options.absent)
        day.current(lab.sites)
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
            lab.shared.edit(lab.web, lab.leader()[1], options.burst)
            day.await_current(lab.sites)
        time.sleep(20)
        with day.event("killed_leader"):
            day.kill_leader()
        with day.event("cuts"):
            day.cut(cut, options.burst // 10, options.one_popular)
        with day.event("idle_beside_silent"):
            time.sleep(IDLE_S)
        with day.event("updates_beside_silent"):
            day.updates(live)
        with day.event("return"):
            day.bring_back(cut)
        with day.event("end"):
            return not day.settle()
