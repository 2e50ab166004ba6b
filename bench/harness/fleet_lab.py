"""A fleet of real processes on this machine, driven through the product's commands and HTTP."""

import hashlib
import json
import random
import re
import socket
import subprocess
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness.fleet_hosts import Host, Web, Zone
from harness.lab import call
from harness.machine import Failure, Server, await_true

RATES = (2_000_000, 256_000, 64_000, 9600, 2400)
LIGHT_S = 0.35
ISLAND = "[islands.{}]\nnodes = {}\nsuffixes = {}\nzones = {}\nreplicate = ['{}']\n"
CONTACT = """[[contacts]]
from = "hq"
to = "{}"
both_ways = true
start_s = 0
end_s = 864000
bits_per_s = {}
delay_s = {}
"""


def free_port() -> int:
    """For both TCP and UDP."""
    while True:
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
            tcp.bind(("127.0.0.1", 0))
            try:
                udp.bind(tcp.getsockname())
            except OSError:
                continue
            return int(tcp.getsockname()[1])


class FleetLab:
    """Sites hold `hq.` whole, and ask for other names. Headquarters holds every site's zone."""

    def __init__(self, options: Namespace, home: Path) -> None:
        draw = random.Random(options.seed)
        self.program = options.checkout.resolve() / "bin" / "interisland"
        self.home, self.folder = home, home / "lab"
        self.rates = {f"s{draw.randbytes(4).hex()}": RATES[n % 5] for n in range(options.sites)}
        self.shared, self.on_demand = (Zone(at, options.names, draw) for at in ("hq.", "depot."))
        self.zones = {site: Zone(f"{site}.fleet.", 4, draw) for site in self.rates}
        self.joined: list[subprocess.Popen[bytes]] = []
        # The address of the absent sites, at which nobody reads.
        self.sink = socket.socket(type=socket.SOCK_DGRAM)
        self.sink.bind(("127.0.0.1", 0))

    def __enter__(self) -> "FleetLab":
        try:
            self._start()
        except BaseException:
            self.__exit__()
            raise
        self.web, self.emulators = Web(self.endpoints), self.endpoints["emulators"]
        nodes = [node for node in self.endpoints["nodes"] if node["island"] != "hq"]
        self.sites = [Host(at["island"], at["dns"], at["http"], self.web) for at in nodes]
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.joined:
            process.kill()
            process.wait()
        self.sink.close()
        self._stop()

    def _start(self) -> None:
        self._command("lab", "up", self._write_scenario())

    def _stop(self) -> None:
        if self.folder.exists():
            self._command("lab", "down")

    def _write_scenario(self) -> Path:
        parts = ["seeded = true\n", self._island("hq", 3, "*.fleet.", self.shared, self.on_demand)]
        parts += [self._island(site, 1, "hq.", zone) for site, zone in self.zones.items()]
        parts += [CONTACT.format(site, rate, LIGHT_S) for site, rate in self.rates.items()]
        (self.home / "scenario.toml").write_text("\n".join(parts))
        return self.home / "scenario.toml"

    def _island(self, name: str, nodes: int, follows: str, *zones: Zone) -> str:
        for zone in zones:
            (self.home / f"{zone.apex}zone").write_text(zone.text())
        apexes = [zone.apex for zone in zones]
        return ISLAND.format(name, nodes, apexes, [f"{apex}zone" for apex in apexes], follows)

    def _command(self, *words: object) -> str:
        line = list(map(str, (self.program, *words, "--dir", self.folder)))
        done = subprocess.run(line, capture_output=True, text=True, check=False)
        if done.returncode:
            raise Failure(f"{words[0]} {words[1]}: {done.stdout}{done.stderr}")
        return done.stdout

    def _order(self, *words: object) -> str:
        return self._command(*words, "--island", "hq")

    @property
    def endpoints(self) -> Any:
        return json.loads((self.folder / "endpoints.json").read_text())

    def headquarters(self) -> list[tuple[Server, str]]:
        """Each gateway, with its HTTP address."""
        nodes = [node for node in self.endpoints["nodes"] if node["island"] == "hq"]
        return [(Server(node["name"], node["dns"], node["pid"]), node["http"]) for node in nodes]

    def leader(self) -> tuple[Server, str]:
        found: list[tuple[Server, str]] = []

        def look() -> object:
            for server, url in self.headquarters():
                if server.serial("hq.") and self.web.get(f"{url}/v1/status")["role"] == "leader":
                    found.append((server, url))
            return found

        await_true("a leader at headquarters", look, 60)
        return found[0]

    def usage(self, url: str) -> dict[str, float]:
        """A gateway's `cpu_seconds`, `written_bytes` and `resident_bytes`."""
        pattern = r"^interisland_process_(\w+?)(?:_total)? (\S+)"
        found = re.findall(pattern, self.web.text(f"{url}/metrics"), re.M)
        return {name: float(value) for name, value in found}

    def kill(self, server: Server) -> None:
        server.kill()

    def restart(self, dead: Server) -> None:
        self._command("lab", "start", dead.name)
        await_true(f"{dead.name} to answer", lambda: dead.serial("hq."), 120)

    def set_link(self, site: Host, state: str) -> None:
        token = hashlib.sha256(self.web.token.encode()).hexdigest()
        for emulator in self.emulators:
            call(f"{emulator}/v1/links/hq/{site.island}/{state}", b"", token)

    def link_bytes(self) -> dict[tuple[str, str], int]:
        links = (link for emulator in self.emulators for link in call(f"{emulator}/v1/links"))
        return {(at["from"], at["to"]): at["bytes"] for at in links}

    def _link_addresses(self) -> list[str]:
        configs = [self.folder / server.name / "node.toml" for server, _ in self.headquarters()]
        return [re.findall(r'^link = "(.*)"', each.read_text(), re.M)[0] for each in configs]

    def _place_for_novice(self) -> tuple[str, dict[str, int]]:
        return "127.0.0.1", {kind: free_port() for kind in ("dns", "http", "peer", "link")}

    def join(self, prepare_data: Callable[[Path], object] = lambda _: None) -> Host:
        """Adds a site as an operator would. Its link does not pass the emulator."""
        name = f"novice{len(self.joined)}"
        links, (host, ports) = self._link_addresses(), self._place_for_novice()
        self._order(
            *("site", "add", name, "--out", self.home / name, "--host", host),
            *("--headquarters", ",".join(links), "--bits-per-s", RATES[1]),
            *("--suffix", f"{name}.fleet.", "--replicate", "hq."),
            *(f"--{kind}-port={port}" for kind, port in ports.items()),
        )
        prepare_data(self.home / name / "data" / f"{name}-1")
        with (self.home / name / "node.log").open("w") as log:
            words = [self.program, "node", self.home / name / f"{name}-1.toml", "--form"]
            self.joined.append(subprocess.Popen(words, stdout=log, stderr=log))
        server = Server(name, f"{host}:{ports['dns']}", self.joined[-1].pid)
        await_true(f"{name} to answer", lambda: server.serial(f"{name}.fleet."), 120)
        return Host(name, server.dns, f"http://{host}:{ports['http']}", self.web)

    def enter_absent(self, count: int) -> None:
        """Each has the key and the contacts of a real site."""
        export = self._order("party", "export") + "\n"
        keys = re.findall(r"^keys = \[.*?\]", export, re.M | re.S)[-1]
        plan = re.findall(r"\[\[contacts\]\]\n(?:\w.*\n)+", export)
        models = [(site, [each for each in plan if site in each]) for site in list(self.rates)[:5]]
        entries = addresses = ""
        for n in range(count):
            name, (site, contacts) = f"absent{n}", models[n % len(models)]
            entries += f'[parties.{name}]\nnumber = {100_000 + n}\nsuffixes = ["{name}.fleet."]\n'
            entries += f"{keys}\n"
            addresses += f'{name} = ["127.0.0.1:{self.sink.getsockname()[1]}"]\n'
            plan += [each.replace(site, name) for each in contacts]
        for server, _ in self.headquarters():
            config, table = self.folder / server.name / "node.toml", "[neighbours]\n"
            config.write_text(config.read_text().replace(table, table + addresses))
        (self.home / "absent.toml").write_text(entries)
        (self.home / "plan.toml").write_text("\n".join(plan))
        self._order("party", "add", self.home / "absent.toml")
        self._order("plan", "replace", self.home / "plan.toml")
