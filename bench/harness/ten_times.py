"""The steps of bench/ten-times: one island of five, with a whole blackout's tickets open."""

import os
import time
from argparse import Namespace
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from harness import tickets
from harness.lab import BLACKOUT_S, CONTACT, DAY_S, UNTHROTTLED_BITS_PER_S, WINDOW_S
from harness.lab import Lab, call, listed, workers
from harness.load import ATTEMPTS, Figures, Load, threads_for, workload_options
from harness.machine import Failure, Layout, Server, await_true, format_cpus, note
from harness.workload import ON_DEMAND_ZONE, Workload

NODES = 5
TICKETS_PER_SCALE = 1_000_000
OUTSTANDING_MISSES = 4000
SAMPLE = 1000
INBOX_READERS = 32
WARM_UP_S = 20
PATIENCE_S = 600

SCENARIO = """\
[islands.earth]
nodes = 1
suffixes = ["earth.", "{on_demand_zone}"]
zones = {earth_zones}

[islands.tharsis]
nodes = {nodes}
suffixes = ["tharsis."]
zones = {tharsis_zones}
replicate = ["earth."]
cpus = {cpus}
{workers}"""


def layout(options: Namespace) -> Layout:
    cpus, cores = options.cpus, options.cores
    places = (range(node * cores, (node + 1) * cores) for node in range(NODES))
    nodes = [sorted({cpus[at % len(cpus)] for at in place}) for place in places]
    return Layout(nodes, load=cpus[NODES * cores :] or cpus, origin=[], rest=cpus)


def islands(options: Namespace, workload: Workload, places: Layout) -> str:
    return SCENARIO.format(
        on_demand_zone=ON_DEMAND_ZONE,
        earth_zones=listed([workload.earth, workload.on_demand()]),
        nodes=NODES,
        tharsis_zones=listed([workload.tharsis]),
        cpus=listed(places.nodes, format_cpus),
        workers=workers(options),
    )


def scenario(options: Namespace, workload: Workload, places: Layout) -> str:
    return islands(options, workload, places) + CONTACT.format(
        near="earth",
        far="tharsis",
        start=BLACKOUT_S,
        end=BLACKOUT_S + WINDOW_S,
        rate=options.link_rate or UNTHROTTLED_BITS_PER_S,
        delay=1,
        loss=options.loss,
        burst=options.burst,
    )


def machine_load() -> float:
    return round(os.getloadavg()[0], 1)


def disk_bytes(folder: Path) -> int:
    """A file with several links counts once."""
    sizes = {}
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                file = Path(parent, name).stat()
                sizes[file.st_ino] = file.st_blocks * 512
    return sum(sizes.values())


class Trial:
    """The steps run in the order in which they stand here. One node is down until `rejoin`."""

    def __init__(
        self, options: Namespace, workload: Workload, places: Layout, lab: Lab, home: Path
    ) -> None:
        self.options, self.workload, self.lab, self.home = options, workload, lab, home
        self.cpus, self.sample = places.load, home / "oldest-tickets.txt"
        self.given = home / "tickets.txt"
        self.faults: list[str] = []
        self.down = lab.with_role(options.kill if options.kill != "none" else "follower")

    def require(self, holds: object, fault: str) -> None:
        if not holds:
            note(fault)
            self.faults.append(fault)

    def sizes(self) -> Figures:
        alive = self._alive()
        return {
            "resident_mib": [server.resident_mib() for server in alive],
            "peak_mib": [server.peak_mib() for server in alive],
            "disk_mib": [self._disk(server) >> 20 for server in alive],
            "machine_load": machine_load(),
        }

    def _alive(self) -> list[Server]:
        return [server for server in self.lab.servers() if server != self.down]

    def _disk(self, server: Server) -> int:
        return disk_bytes(self.lab.folder / server.name / "data")

    def _open(self, server: Server | None = None) -> int:
        return int(self.lab.status(server or self._alive()[0])["tickets_open"])

    def _pending(self, server: Server) -> int:
        """How many of the oldest tickets this node calls pending. An unknown one is a Failure."""
        url = f"{self.lab.url(server)}/v1/tickets"
        ids = (line.split()[2] for line in self.sample.read_text().splitlines())
        return sum(call(f"{url}/{ticket}")["status"] == "pending" for ticket in ids)

    def _require_pending(self, server: Server) -> None:
        wanted = len(self.sample.read_text().splitlines())
        self.require(self._pending(server) == wanted > 0, f"{server.name} lost old tickets")

    def _misses(self, seed: int) -> Load:
        return Load(
            self.cpus,
            target=[server.dns for server in self._alive()],
            zone=self.workload.on_demand(),
            lookups=self.workload.misses(),
            misses=self.workload.misses(),
            miss_share=1,
            miss_sources=self.workload.hosts,
            outstanding=OUTSTANDING_MISSES,
            patience_ms=2000,
            seed=self.workload.seed + seed,
            tickets=self.given,
        )

    def issue(self) -> Figures:
        """Kills a node, then asks the others for tickets as fast as they give them."""
        wanted = self.options.tickets or round(TICKETS_PER_SCALE * self.options.scale)
        founded, empty = self.sizes(), [self._disk(server) for server in self._alive()]
        note(f"founded: {founded}")
        self.down.kill()
        await_true("an election", lambda: all(each.serial() for each in self._alive()), 60)
        with self._misses(1) as load:
            load.run(2)
        self.sample.write_text("".join(self.given.read_text().splitlines(True)[:SAMPLE]))
        tenths = []
        with self._misses(2) as load:
            load.start()
            count, since = self._open(), 0.0
            for tenth in range(1, 11):
                before = count
                while count < wanted * tenth / 10:
                    time.sleep(0.5)
                    count = self._open()
                    if load.elapsed() - since > PATIENCE_S:
                        raise Failure(f"the tickets stopped at {count:,}")
                if count > before:
                    rate, since = round((count - before) / (load.elapsed() - since)), load.elapsed()
                    tenths.append({"open": count, "per_s": rate, "machine_load": machine_load()})
                    note(f"{tenths[-1]} {self.sizes()}")
            seen = load.stop().figures()
        self.require(not seen["wrong_answers"], "a wrong answer to a miss")
        count = self._open()
        grown = (self._disk(server) - size for server, size in zip(self._alive(), empty))
        shown = ("seconds", "unanswered", "refusals", "p50_ms", "p99_ms", "longest_silence_ms")
        return {key: seen[key] for key in shown} | {
            "founded": founded,
            "tenths": tenths,
            "open": count,
            "disk_bytes_a_ticket": [round(size / count) for size in grown],
        }

    def look_up(self) -> Figures:
        """The peak rate on the blackout's last day. The client asks the dead node too."""
        options, servers = self.options, self.lab.servers()
        self.lab.skip_to(BLACKOUT_S - DAY_S)
        asked = workload_options(self.workload, options.uniform)
        del asked["edits"]
        with Load(
            self.cpus,
            **asked,
            target=[server.dns for server in servers],
            rate=options.rate,
            threads=options.threads or threads_for(options.rate),
            attempts=1 if options.no_retry else ATTEMPTS,
            edns=options.edns,
            miss_sources=self.workload.hosts,
            tickets=self.given,
        ) as load:
            if options.pause:
                note("press Enter to start the timed lookups")
                input()
            load_before = machine_load()
            load.start()
            cpu = []
            for second in (WARM_UP_S, WARM_UP_S + options.seconds):
                load.sleep_until(second - 0.5)
                cpu.append(sum(server.cpu_seconds() for server in servers))
            tally = load.stop(WARM_UP_S)
        (self.home / "timeline.tsv").write_text(tally.timeline())
        seen = tally.figures(servers.index(self.down))
        self.require(not seen["wrong_answers"], "a wrong answer")
        self.require(not seen["older_serials"], "an older serial")
        self.require(seen["on_time"] or options.no_retry, "p99 over 50 ms")
        self._require_pending(self._alive()[0])
        return seen | {
            "cpu_us_per_lookup": round((cpu[1] - cpu[0]) * 1e6 / seen["lookups"], 1),
            "open": self._open(),
            "machine_load_before": load_before,
        }

    def _start(self, dead: Server) -> Figures:
        """A node that is behind may answer through a peer, so its own state is timed apart."""
        count, server = self._open(), self.lab.restart(dead)

        def seconds_until(what: str, condition: Callable[[], object]) -> float:
            await_true(f"{server.name} {what}", condition, PATIENCE_S)
            return round(server.age_seconds(), 1)

        def has_tickets() -> bool:
            with suppress(Failure):
                status = self.lab.status(server)
                return bool(status["answering"] and status["tickets_open"] == count)
            return False

        figures = {
            "first_answer_s": seconds_until("to answer", server.serial),
            "all_tickets_s": seconds_until("to hold every ticket", has_tickets),
        }
        self._require_pending(server)
        return figures

    def rejoin(self) -> Figures:
        """The node that has missed every ticket returns."""
        return self._start(self.down)

    def restart(self) -> Figures:
        """A node that holds everything is killed, and started at once."""
        self.down = self.lab.with_role("leader")
        self.down.kill()
        await_true("an election", lambda: all(each.serial() for each in self._alive()), 60)
        return self._start(self.down)

    def answer(self) -> Figures:
        """Opens the link, checks the oldest tickets, and waits a while for the rest."""
        count, began = self._open(), time.monotonic()
        self.lab.skip_to(BLACKOUT_S)
        await_true("the oldest tickets", lambda: not self._pending(self._alive()[0]), PATIENCE_S)
        oldest_s = round(time.monotonic() - began, 1)
        urls = [self.lab.url(server) for server in self._alive()]
        checked, bad = tickets.check(self.sample, self.workload, urls)
        self.require(not bad, f"{len(bad)} lost or wrong tickets: {bad[:3]}")
        note(f"the {checked} oldest tickets were answered in {oldest_s} s, {len(bad)} badly")
        widest = 0
        while True:
            counts = [self._open(server) for server in self._alive()]
            left, widest = max(counts), max(widest, max(counts) - min(counts))
            if not left or time.monotonic() - began >= self.options.answer_seconds:
                break
            note(f"open tickets: {counts}")
            time.sleep(5)
        self.require(not left, f"{left:,} tickets are still open")
        return {
            "oldest_checked": checked,
            "oldest_s": oldest_s,
            "answered": count - left,
            "seconds": round(time.monotonic() - began),
            "widest_gap_between_nodes": widest,
            "link_bytes": self.lab.link_bytes(),
        }

    def collect(self) -> Figures:
        """Every ticket that a host was given must be in its inbox once, with the right answer."""
        began, urls = time.monotonic(), [self.lab.url(server) for server in self._alive()]
        checked, bad = tickets.check(self.given, self.workload, urls, INBOX_READERS)
        self.require(not bad, f"{len(bad)} lost or wrong tickets: {bad[:3]}")
        return {"checked": checked, "bad": len(bad), "seconds": round(time.monotonic() - began)}
