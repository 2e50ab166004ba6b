"""The steps of bench/come-back."""

import os
import re
import shutil
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime
from pathlib import Path

from harness.lab import BLACKOUT_S, CONTACT, UNTHROTTLED_BITS_PER_S, WINDOW_S, Lab, listed
from harness.load import ATTEMPTS, Figures, Load, Tally, threads_for, workload_options
from harness.machine import NODES, Layout, Server, await_true, format_cpus, note
from harness.workload import ON_DEMAND_ZONE, Workload

WARM_UP_S = 8
FLOOD_AWAY_S = 15
BETWEEN_S = 3
TURN_S = 10
PATIENCE_S = 300

# The steps of a return, by what a gateway's log says at the end of each.
STEPS = {
    "fetching": "fetching a checkpoint",
    "copying": "copying the checkpoint",
    "copied": "installed the checkpoint",
    "counts": "counts in the read fence",
    "opened": "opened the checkpoint",
    "own effects": "by its own effects",
    "loaded": "loaded the state",
    "peer's effects": "by the leader's effects",
}

SCENARIO = """\
[islands.earth]
nodes = 1
suffixes = ["earth.", "{on_demand_zone}"]
zones = {earth_zones}

[islands.tharsis]
nodes = 3
suffixes = ["tharsis."]
zones = {tharsis_zones}
replicate = ["earth."]
cpus = {cpus}
"""


def ballast(workload: Workload, names: int) -> Path:
    def lines() -> Iterator[str]:
        yield "$ORIGIN ballast.tharsis.\n@ 300 SOA ns admin 1 3600 600 2419200 300\n@ 300 NS ns"
        for number in range(names):
            yield f"host-{number} 300 TXT {number * 0x9E3779B97F4A7C15 % 2**128:040x}"

    return workload.derived_text(f"ballast-{names}.zone", lines)


def scenario(options: Namespace, workload: Workload, layout: Layout) -> str:
    return SCENARIO.format(
        on_demand_zone=ON_DEMAND_ZONE,
        earth_zones=listed([workload.earth, workload.on_demand()]),
        tharsis_zones=listed([workload.tharsis, ballast(workload, options.ballast)]),
        cpus=listed(layout.nodes, format_cpus),
    ) + CONTACT.format(
        near="earth",
        far="tharsis",
        start=BLACKOUT_S,
        end=BLACKOUT_S + WINDOW_S,
        rate=options.link_rate or UNTHROTTLED_BITS_PER_S,
        delay=1,
        loss=options.loss,
        burst=options.burst,
    )


def written_bytes(server: Server) -> int:
    """All that it has passed to write calls, which for a follower is nearly all for files."""
    text = Path(f"/proc/{server.pid}/io").read_text()
    return int(re.findall(r"^wchar: (\d+)", text, re.M)[0])


def judged(load: Load, timed_s: int) -> Figures:
    """Ends the load. All of it is checked, and its first seconds are timed."""
    whole = load.stop(WARM_UP_S)
    seen = Tally(whole.seconds[:timed_s], WARM_UP_S, whole.replies_dropped).figures()
    shown = ("worst_window_p99_ms", "longest_silence_ms", "generator_kept_up")
    checked = {"wrong_answers": whole.count("wrong"), "older_serials": whole.count("older")}
    return {key: seen[key] for key in shown} | checked


class Trial:
    def __init__(self, options: Namespace, workload: Workload, layout: Layout, lab: Lab) -> None:
        self.options, self.workload, self.layout, self.lab = options, workload, layout, lab
        self.any_answer_s: list[float] = []
        self.steps_s: list[dict[str, float]] = []

    def lookups(self, **more: Path) -> Load:
        return Load(
            self.layout.load,
            **workload_options(self.workload, self.options.uniform),
            target=[server.dns for server in self.lab.servers()],
            rate=self.options.rate,
            threads=threads_for(self.options.rate),
            attempts=ATTEMPTS,
            miss_sources=self.workload.hosts,
            **more,
        )

    def misses(self, seed: int, **pace: int) -> Load:
        return Load(
            self.layout.rest,
            target=[server.dns for server in self.lab.servers()],
            zone=self.workload.on_demand(),
            lookups=self.workload.misses(),
            misses=self.workload.misses(),
            miss_share=1,
            miss_sources=self.workload.hosts,
            seed=self.workload.seed + seed,
            **pace,
        )

    def issue_tickets(self) -> None:
        leader, wanted = self.lab.with_role("leader"), self.options.tickets
        with self.misses(1, outstanding=4000, patience_ms=2000) as load:
            load.start()
            while self.lab.status(leader)["tickets_open"] < wanted:
                time.sleep(1)

    def first_answer(self, dead: Server) -> float:
        """From its own table. Earlier, as soon as it counts in the fence, a peer answers for it."""
        before = self.lab.returns(dead)
        server = self.lab.restart(dead)
        await_true(f"{server.name} to answer", server.serial, PATIENCE_S)
        self.any_answer_s.append(round(server.age_seconds(), 2))
        await_true("its own view", lambda: self.lab.returns(dead) > before, PATIENCE_S)
        took, used = round(server.age_seconds(), 2), Counter[str]()
        for thread in server.threads().values():
            used[re.sub(r"[-#\d]+$", "", thread.name)] += round(thread.cpu_seconds * 1000)
        self.steps_s.append(self._steps(server))
        note(f"{server.name} answers after {took} s; ms of CPU: {dict(used.most_common(10))}")
        return took

    def _steps(self, server: Server) -> dict[str, float]:
        started, found = time.time() - server.age_seconds(), {}
        for line in (self.lab.folder / server.name / "node.log").read_text().splitlines():
            for step in (step for step, words in STEPS.items() if words in line):
                age = datetime.fromisoformat(line.split()[0]).timestamp() - started
                if age > 0:
                    found[step] = round(age, 2)
        return found

    def away(self, seconds: float, emptied: bool = False, victim: Server | None = None) -> float:
        victim = victim or self.lab.with_role("follower")
        victim.kill()
        time.sleep(seconds)
        if emptied:
            shutil.rmtree(self.lab.folder / victim.name / "data")
        took = self.first_answer(victim)
        time.sleep(BETWEEN_S)
        return took

    def whole_island(self) -> float:
        """Until any node answers. The page cache survives, as it would not in a power cut."""
        servers = self.lab.servers()
        for server in servers:
            server.kill()
        with ThreadPoolExecutor() as pool:
            return min(pool.map(self.first_answer, servers))

    def drain(self, load: Load) -> Figures:
        self.lab.skip_to(BLACKOUT_S)
        leader, first = self.lab.with_role("leader"), self.workload.first_serial
        await_true("the drain", lambda: leader.serial() > first, PATIENCE_S)
        # The others are struck in the order of their names.
        bystander = [server for server in self.lab.servers() if server != leader][-1]
        before = written_bytes(bystander)
        time.sleep(BETWEEN_S)
        returns = []
        for seconds in self.options.away:
            took = self.away(seconds)
            returns.append([seconds, took, leader.serial() < self.workload.last_serial])
        edits = self.edits_up_to(leader.serial())
        figures = {
            "away_s_return_s_still_draining": returns,
            "written_per_edit": round((written_bytes(bystander) - before) / edits),
            "drained_share": self._share(leader.serial() - first),
            "peak_mib": [server.peak_mib() for server in self.lab.servers()],
        }
        timed = int(load.elapsed())
        figures["whole_island_s"] = self.whole_island()
        time.sleep(BETWEEN_S)  # HTTP opens after DNS
        figures["empty_disk_s"] = self.away(1, emptied=True)
        figures["copy_zones_s"] = self.copy_zones(leader)
        return figures | judged(load, timed)

    def copy_zones(self, server: Server) -> float:
        """From the page cache to this same disk, synced."""
        began = time.monotonic()
        with (self.lab.folder / "copy").open("wb") as copy:
            newest = max((self.lab.folder / server.name / "data" / "checkpoints").iterdir())
            for file in newest.glob("zone*"):
                with suppress(FileNotFoundError), file.open("rb") as zone:
                    shutil.copyfileobj(zone, copy, 1 << 20)
            os.fsync(copy.fileno())
        return round(time.monotonic() - began, 2)

    def in_turn(self, load: Load) -> Figures:
        """Each gateway in turn is killed and started at once, whether or not the last is back."""
        self.lab.skip_to(BLACKOUT_S)
        began, returns = load.elapsed(), []
        with ThreadPoolExecutor() as pool:
            for turn in range(self.options.in_turn // TURN_S):
                load.sleep_until(began + turn * TURN_S)
                victim = self.lab.servers()[turn % NODES]
                victim.kill()
                returns.append(pool.submit(self.first_answer, victim))
        load.sleep_until(began + self.options.in_turn)
        drained = max(server.serial() for server in self.lab.servers()) - self.workload.first_serial
        return {
            "return_s": [each.result() for each in returns],
            "drained_share": self._share(drained),
        } | judged(load, int(load.elapsed()))

    def _share(self, serials: int) -> float:
        return round(serials / (self.workload.last_serial - self.workload.first_serial), 2)

    def edits_up_to(self, serial: int) -> int:
        with self.workload.edits.open() as lines:
            wanted = zip(range(serial - self.workload.first_serial), lines)
            return sum(line.count(" IN ") for _, line in wanted)


def run(options: Namespace, workload: Workload, home: Path) -> Figures:
    layout = Layout.of(options.cpus, options.cores, threads_for(options.rate))
    with Lab(options, workload, layout, home, scenario) as lab:
        trial = Trial(options, workload, layout, lab)
        note("posting the backlog at Earth")
        lab.post(workload.edits)
        if options.tickets:
            trial.issue_tickets()
        figures: Figures = {
            "idle_s": trial.away(1),
            "any_answer_s": trial.any_answer_s,
            "steps_s": trial.steps_s,
        }
        with trial.lookups() as load:
            load.start()
            load.sleep_until(WARM_UP_S)
            if options.in_turn:
                return figures | trial.in_turn(load)
            if options.misses:
                with trial.misses(2, rate=options.misses, attempts=ATTEMPTS) as flood:
                    flood.start()
                    time.sleep(BETWEEN_S)
                    figures["flood_s"] = trial.away(FLOOD_AWAY_S)
            return figures | trial.drain(load)
