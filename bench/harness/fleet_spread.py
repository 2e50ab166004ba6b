"""A fleet on several hosts. Whoever runs it starts each host's share, and kills the leader."""

import socket
from argparse import Namespace
from pathlib import Path

from harness.fleet_lab import FleetLab
from harness.machine import Server, await_true, note

NOVICE_PORTS = {"dns": 8900, "http": 8901, "peer": 8902, "link": 8903}
PATIENCE_S = 600


class SpreadFleet(FleetLab):
    """Its hosts know the zones from the options, which must be those that it was laid out with."""

    def __init__(self, options: Namespace, home: Path) -> None:
        super().__init__(options, home)
        self.folder, self.hosts = options.spread / "lab", options.hosts

    def lay_out(self) -> None:
        """The first host has the links and the clients, and the next three have headquarters."""
        here, gateways, others = self.hosts[0], self.hosts[1:4], self.hosts[4:]
        places = ",".join(f"hq-{n}={host}" for n, host in enumerate(gateways, 1))
        self._command(
            *("lab", "spread", self._write_scenario(), *others),
            *("--emulators", f"{here},{here}", "--place", places),
        )

    def _start(self) -> None:
        """Each host has started its own share."""

    def _stop(self) -> None:
        """Each host stops its own share."""

    def kill(self, server: Server) -> None:
        note(f"kill {server.name} now, with `lab kill` on its host")
        await_true(
            f"{server.name} to be killed",
            lambda: not any(server.serial("hq.") for _ in range(5)),
            PATIENCE_S,
        )

    def restart(self, dead: Server) -> None:
        note(f"start {dead.name} again, with `lab start` on its host")
        await_true(f"{dead.name} to answer", lambda: dead.serial("hq."), PATIENCE_S)

    def _link_addresses(self) -> list[str]:
        """A spread gives each gateway's link the port after its HTTP port."""
        places = (url.partition("://")[2].split(":") for _, url in self.headquarters())
        return [f"{socket.gethostbyname(host)}:{int(port) + 1}" for host, port in places]

    def _place_for_novice(self) -> tuple[str, dict[str, int]]:
        return socket.gethostbyname(self.hosts[0]), NOVICE_PORTS
