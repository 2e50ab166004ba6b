"""The worst day's lab, driven only through the product's commands and HTTP interface."""

import json
import math
import subprocess
import time
import urllib.error
import urllib.request
from argparse import Namespace
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness.machine import Failure, Layout, Server, await_true, format_cpus, pinned
from harness.network import Network, configure
from harness.workload import ON_DEMAND_ZONE, Workload

DAY_S = 86_400
BLACKOUT_S = 14 * DAY_S
WINDOW_S = 8 * 3600
LIGHT_S = 1320
UNTHROTTLED_BITS_PER_S = 1e9
POST_BYTES = 2 << 20

# Heartbeats and their repair never quite stop. A link is idle under this share of its rate, or of
# the standard rate if it is faster.
IDLE_SHARE = 0.01
STANDARD_BITS_PER_S = 2e6

SCENARIO = """\
speed = 1
seeded = true
seed = {seed}
relays = ["orbiter"]

[islands.earth]
nodes = 3
suffixes = ["earth.", "{on_demand_zone}"]
zones = {earth_zones}
cpus = {earth_cpus}

[islands.tharsis]
nodes = 3
suffixes = ["tharsis."]
zones = {tharsis_zones}
replicate = ["earth."]
cpus = {tharsis_cpus}
{workers}"""

CONTACT = """
[[contacts]]
from = "{near}"
to = "{far}"
both_ways = true
start_s = {start}
end_s = {end}
every_s = 86400
bits_per_s = {rate:.0f}
delay_s = {delay}
loss = {loss}
burst = {burst}
"""

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(url: str, body: bytes | None = None, token: str = "", seconds: float = 30) -> Any:
    return json.loads(fetch(DIRECT, url, body, token, seconds))


def fetch(
    opener: urllib.request.OpenerDirector, url: str, body: bytes | None, token: str, seconds: float
) -> bytes:
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    try:
        with opener.open(urllib.request.Request(url, body, headers), timeout=seconds) as reply:
            return bytes(reply.read())
    except urllib.error.HTTPError as error:
        raise Failure(f"{url}: {error.code} {error.read().decode()[:500]}") from error
    except OSError as error:
        raise Failure(f"{url}: {error}") from error


def listed(items: list[Any], text: Callable[[Any], str] = str) -> str:
    return json.dumps([text(item) for item in items])


def workers(options: Namespace) -> str:
    return f"workers = {options.workers}\n" if options.workers else ""


def worst_day(options: Namespace, workload: Workload, layout: Layout) -> str:
    link = {
        "start": BLACKOUT_S,
        "rate": options.link_rate or UNTHROTTLED_BITS_PER_S,
        "loss": options.loss,
        "burst": options.burst,
    }
    return (
        SCENARIO.format(
            seed=options.link_seed,
            on_demand_zone=ON_DEMAND_ZONE,
            earth_zones=listed([workload.earth, workload.on_demand()]),
            tharsis_zones=listed([workload.tharsis]),
            earth_cpus=listed(layout.origin, format_cpus),
            workers=workers(options),
            tharsis_cpus=listed(layout.nodes, format_cpus),
        )
        + CONTACT.format(
            near="earth", far="orbiter", end=BLACKOUT_S + WINDOW_S, delay=LIGHT_S, **link
        )
        + CONTACT.format(near="orbiter", far="tharsis", end=BLACKOUT_S + DAY_S, delay=0.01, **link)
    )


class Lab:
    """Earth, the orbiter and Tharsis, or another scenario, for the length of a `with` block."""

    def __init__(
        self,
        options: Namespace,
        workload: Workload,
        layout: Layout,
        home: Path,
        scenario: Callable[[Namespace, Workload, Layout], str] = worst_day,
        network: Network = Network(),
    ) -> None:
        self.network = network
        self.moved: dict[str, tuple[str, list[int]]] = {}
        self.program = options.checkout.resolve() / "bin" / "interisland"
        self.cpus, self.folder, self.file = layout.rest, home / "lab", home / "scenario.toml"
        rate = min(options.link_rate or STANDARD_BITS_PER_S, STANDARD_BITS_PER_S)
        self.idle_bytes_per_s = IDLE_SHARE * rate / 8
        self.file.write_text(scenario(options, workload, layout))
        self.second_zero = time.monotonic()

    def __enter__(self) -> "Lab":
        try:
            self._command("up", self.file)
            self.second_zero = time.monotonic()
            self._move_to_network()
        except BaseException:
            self.__exit__()
            raise
        return self

    def _move_to_network(self) -> None:
        """A lab starts on loopback, so Tharsis's gateways start again with other configs."""
        for node, server in enumerate(self.servers()):
            if settings := self.network.settings(node, server.dns.partition(":")[2]):
                configure(self.folder / server.name / "node.toml", settings)
                self.moved[server.name] = settings["dns"], self.network.arrivals(node)
                server.kill()
                await_true(f"{server.name} to answer", self.restart(server).serial, 120)

    def __exit__(self, *_: object) -> None:
        if self.folder.exists():
            subprocess.run(self._words("down"), capture_output=True, check=False)

    def _words(self, *words: object) -> list[str]:
        return pinned(self.cpus, self.program, "lab", *words, "--dir", self.folder)

    def _command(self, *words: object) -> None:
        done = subprocess.run(self._words(*words), capture_output=True, text=True, check=False)
        if done.returncode:
            raise Failure(f"lab {words[0]}: {done.stdout}{done.stderr}")

    @property
    def endpoints(self) -> Any:
        return json.loads((self.folder / "endpoints.json").read_text())

    def servers(self, island: str = "tharsis") -> list[Server]:
        def server(node: Any) -> Server:
            dns, arrivals = self.moved.get(node["name"], (node["dns"], []))
            return Server(node["name"], dns, node["pid"], arrivals=arrivals)

        return [server(node) for node in self.endpoints["nodes"] if node["island"] == island]

    def url(self, server: Server) -> str:
        return str(next(n["http"] for n in self.endpoints["nodes"] if n["name"] == server.name))

    def status(self, server: Server) -> Any:
        return call(f"{self.url(server)}/v1/status")

    def with_role(self, role: str, island: str = "tharsis") -> Server:
        found: list[Server] = []

        def look() -> list[Server]:
            running = (each for each in self.servers(island) if each.resident_mib())
            found.extend(each for each in running if self.status(each)["role"] == role)
            return found

        await_true(f"a {role} on {island}", look, 30)
        return found[0]

    def restart(self, dead: Server) -> Server:
        await_true(f"{dead.name} to end", lambda: not dead.resident_mib(), 30)
        self._command("start", dead.name)
        return next(server for server in self.servers() if server.name == dead.name)

    def returns(self, server: Server) -> int:
        """How often it has come to answer from its own table. Before, a peer answers for it."""
        return (self.folder / server.name / "node.log").read_text().count("from its own view")

    def post(self, edits: Path) -> None:
        url, token = self.url(self.with_role("leader", "earth")), self.endpoints["token"]
        with edits.open("rb") as file:
            while lines := file.readlines(POST_BYTES):
                reply = call(f"{url}/v1/updates", b"".join(lines), token, 600)
                if reply["applied"] != len(lines):
                    raise Failure(f"Earth applied {reply['applied']} of {len(lines)} transactions")

    def now(self) -> float:
        """Mission time. It is ahead by up to the start-up time of one `lab skip`, never behind."""
        return time.monotonic() - self.second_zero

    def skip_to(self, seconds: float) -> None:
        asked = time.monotonic()
        self._command("skip", "--to", math.ceil(seconds))
        self.second_zero = min(self.second_zero, asked - math.ceil(seconds))

    def link_bytes(self) -> dict[str, int]:
        """Without spare repair, which only fills a link that is idle."""
        links = call(f"{self.endpoints['emulator']}/v1/links")
        return {f"{at['from']}>{at['to']}": at["bytes"] - at.get("spare_bytes", 0) for at in links}


class Traffic:
    """Watches some links, or all, for a period in which they carry no more than idle traffic."""

    def __init__(self, lab: Lab, period_s: float, *links: str) -> None:
        self.lab, self.period_s, self.links = lab, period_s, links
        self.samples: deque[tuple[float, dict[str, int]]] = deque()

    def is_idle(self) -> bool:
        now, counts = time.monotonic(), self.lab.link_bytes()
        self.samples.append((now, counts))
        while len(self.samples) > 1 and now - self.samples[1][0] >= self.period_s:
            self.samples.popleft()
        then, before = self.samples[0]
        most = max(counts[link] - before[link] for link in self.links or counts)
        return now - then >= self.period_s and most <= self.lab.idle_bytes_per_s * (now - then)

    def await_idle(self) -> None:
        while not self.is_idle():
            time.sleep(0.25)
