"""Knot and NSD, set up as an island would run them: three secondaries of one primary."""

import os
import random
import shutil
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

from harness.machine import Failure, Server, await_true, pinned
from harness.network import Network
from harness.workload import ON_DEMAND_ZONE, Workload

KNOT = """\
server:
    rundir: "{home}"
    listen: {address}@{port}
    udp-workers: {workers}
    tcp-workers: 1
    background-workers: {workers}
log:
  - target: stderr
    any: warning
database:
    storage: "{home}"
remote:
  - id: primary
    address: 127.0.0.1@{primary}
acl:
  - id: local
    address: {address}
    action: [notify, update]
template:
  - id: default
    storage: "{home}"
    acl: local
    zonefile-sync: -1
    journal-content: changes
    journal-max-usage: 4G
zone:
  - domain: tharsis.
  - domain: archive.
  - domain: earth.
"""
KNOT_SECONDARY = "    master: primary\n"

NSD = """\
server:
    ip-address: {address}@{port}
    do-ip6: no
    server-count: {workers}
    reuseport: yes
    username: ""
    database: ""
    zonesdir: "{home}"
    zonelistfile: "{home}/zone.list"
    xfrdfile: "{home}/xfrd.state"
    xfrdir: "{home}"
    pidfile: "{home}/nsd.pid"
    cookie-secret-file: "{home}/cookies"
    zonefiles-write: 0
    minimal-responses: yes
    rrl-ratelimit: 0
    rrl-whitelist-ratelimit: 0
remote-control:
    control-enable: no
zone:
    name: tharsis.
    zonefile: tharsis.zone
zone:
    name: archive.
    zonefile: archive.zone
zone:
    name: earth.
    zonefile: earth.zone
"""
NSD_SECONDARY = "    allow-notify: {address} NOKEY\n    request-xfr: 127.0.0.1@{primary} NOKEY\n"

PEERS = {
    "knot": (["knotd", "-c"], KNOT, KNOT_SECONDARY),
    "nsd": (["nsd", "-d", "-c"], NSD, NSD_SECONDARY),
}

# Below the labs' ports, and those that the kernel gives to the load's sockets at any moment.
PORTS = range(2048, 10_240)


def free_port() -> int:
    """A port that is free for both TCP and UDP."""
    for port in random.SystemRandom().sample(PORTS, len(PORTS)):
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
            with suppress(OSError):
                tcp.bind(("127.0.0.1", port))
                udp.bind(("127.0.0.1", port))
                return port
    raise Failure(f"no port from {PORTS.start} to {PORTS.stop} is free")


class Peers:
    """One server on each list of processors, for the length of a `with` block."""

    def __init__(
        self,
        kind: str,
        workload: Workload,
        cpus: list[list[int]],
        home: Path,
        primary: int = 0,
        network: Network = Network(),
    ) -> None:
        program, config, secondary = PEERS[kind]
        if not shutil.which(program[0]):
            raise Failure(f"{program[0]} is not on the PATH; install the package {kind}")
        self.kind, self.home, self.cpus, self.network = kind, home, cpus, network
        self.commands: dict[str, tuple[list[str], str, list[int]]] = {}
        self.running: dict[str, tuple[Server, subprocess.Popen[bytes]]] = {}
        for node, mine in enumerate(cpus):
            name, address, port = f"{kind}-{node + 1}", network.address(node), free_port()
            (folder := home / name).mkdir()
            for zone in workload.zones():
                (folder / zone.name).symlink_to(zone)
            text = (config + (secondary if primary else "")).format(
                home=folder, address=address, port=port, workers=len(mine), primary=primary or 53
            )
            (folder / "server.conf").write_text(text)
            command = pinned(mine, *program, folder / "server.conf")
            self.commands[name] = command, f"{address}:{port}", network.arrivals(node)

    def __enter__(self) -> "Peers":
        try:
            for server, mine in zip([self._start(name) for name in self.commands], self.cpus):
                for zone in ("earth.", "tharsis.", ON_DEMAND_ZONE):
                    await_true(f"{server.name} to load {zone}", lambda: server.serial(zone), 600)
                # Knot pins its workers to the machine's first processors, whatever it was given.
                for thread in os.listdir(f"/proc/{server.pid}/task"):
                    if not os.sched_getaffinity(int(thread)) <= set(mine):
                        os.sched_setaffinity(int(thread), mine)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for server, process in self.running.values():
            server.kill()
            process.wait()

    def _start(self, name: str) -> Server:
        command, dns, arrivals = self.commands[name]
        with (self.home / name / "output.log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        server = Server(name, dns, process.pid, self.kind == "nsd", arrivals)
        self.running[name] = server, process
        return server

    def servers(self) -> list[Server]:
        return [server for server, _ in self.running.values()]

    def restart(self, dead: Server) -> Server:
        self.running[dead.name][1].wait()
        await_true(f"{dead.name} to end", lambda: not dead.resident_mib(), 30)
        (self.home / dead.name / "knot.pid").unlink(missing_ok=True)
        return self._start(dead.name)
