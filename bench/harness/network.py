"""What lies between the load and an island's three servers: loopback, or a veth pair for each."""

import ctypes
import fcntl
import os
import re
import socket
import struct
import subprocess
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from harness.load import Load
from harness.machine import NODES, Failure, Layout, Server, await_true, pinned

CLONE_NEWNET = 0x4000_0000
SIOCETHTOOL = 0x8946
ETHTOOL_STSO = 0x1F
ETHTOOL_SGRO = 0x2C

SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}
SLICE_NS = 100_000

FIRST_HOST = "10.64.0.1"
HOSTS = "10.64.0.0/10"

# Polling by a timer stands for a card's interrupt moderation. Without it, each sender would pay to
# wake the other side.
POLLING = {"gro_flush_timeout": 200_000, "napi_defer_hard_irqs": 100, "threaded": 1}


def add_options(parser: ArgumentParser) -> None:
    add = parser.add_argument
    add("--veth", action="store_true", help="put each server behind a veth pair; needs root")
    add("--xdp", action="store_true", help="as --veth, and our gateways use AF_XDP")


class Network:
    """Loopback, on which the kernel delivers each packet in its sender's time."""

    def address(self, node: int) -> str:
        return "127.0.0.1"

    def settings(self, node: int, port: str) -> dict[str, str]:
        """What changes in the config of one of our gateways."""
        return {}

    def arrivals(self, node: int) -> list[int]:
        """The kernel's threads that take a server's packets in."""
        return []

    def client_side(self) -> Server | None:
        """The same for the load's packets, to be measured like a server."""
        return None

    def as_client(self) -> AbstractContextManager[None]:
        """What is started meanwhile runs on the load's side."""
        return nullcontext()

    def load(self, cpus: list[int], **options: Any) -> Load:
        return Load(cpus, **options)

    def targets(self, servers: list[Server], urls: list[str]) -> AbstractContextManager[list[str]]:
        """The addresses that the load asks, given each server and the URL of its HTTP port."""
        return nullcontext([server.dns for server in servers])

    def stand_for_hosts(self) -> None:
        """Lets this process use the addresses that the load's misses came from."""


class Pairs(Network):
    """Two network namespaces that are joined by a veth pair for each server.

    Left alone, a pair is like loopback. So each queue gets a kernel thread on its receiver's
    processors, where a card's interrupts would run. A server then pays for its queries' arrival and
    its replies' sending, and the load for the other two halves.
    """

    def __init__(self, layout: Layout, xdp: bool) -> None:
        self.layout, self.xdp, self.tag = layout, xdp, os.getpid()
        self.servers, self.clients = (f"bench-{self.tag}-{side}" for side in ("servers", "clients"))

    @contextmanager
    def built(self) -> Iterator["Pairs"]:
        """This thread, and all that it starts, is in the servers' namespace meanwhile."""
        with ExitStack() as stack:
            for namespace in (self.servers, self.clients):
                _ip(f"netns add {namespace}")
                stack.callback(_ip, f"netns delete {namespace}")
                _ip(f"-n {namespace} link set lo up")
            _ip(f"-n {self.clients} route add local {HOSTS} dev lo")
            for node in range(NODES):
                self._join(node)
            with _inside(self.servers):
                yield self

    def _names(self, node: int) -> tuple[str, str]:
        return f"s{node}x{self.tag}", f"c{node}x{self.tag}"

    def _join(self, node: int) -> None:
        near, far = self._names(node)
        cpus, client = self.layout.nodes[node], f"10.0.{node}.2"
        queues = f"numtxqueues {len(cpus)} numrxqueues {len(cpus)}"
        inside = f"-n {self.servers}"
        _ip(f"{inside} link add {near} {queues} type veth peer {far} {queues} netns {self.clients}")
        _raise(self.servers, near, self.address(node), cpus)
        _raise(self.clients, far, client, self.layout.origin[node])
        _ip(f"{inside} rule add from {self.address(node)} table {node + 1}")
        _ip(f"{inside} route add {HOSTS} via {client} table {node + 1}")

    def address(self, node: int) -> str:
        return f"10.0.{node}.1"

    def settings(self, node: int, port: str) -> dict[str, str]:
        switch = {"xdp_interface": self._names(node)[0]} if self.xdp else {}
        return {"dns": f"{self.address(node)}:{port}"} | switch

    def arrivals(self, node: int) -> list[int]:
        return _threads_of(self._names(node)[0])

    def client_side(self) -> Server | None:
        first, *rest = (each for node in range(NODES) for each in _threads_of(self._names(node)[1]))
        return Server("the load's side", "", first, arrivals=rest)

    def as_client(self) -> AbstractContextManager[None]:
        return _inside(self.clients)

    def load(self, cpus: list[int], **options: Any) -> Load:
        with self.as_client():
            return Load(cpus, first_miss_source=FIRST_HOST, **options)

    def stand_for_hosts(self) -> None:
        _ip(f"-n {self.servers} route add local {HOSTS} dev lo")


class Floating(Pairs):
    """A LAN on which each gateway has a floating address, under the keepalived that `init` sets up.

    The gateways share a namespace. So each has a port of its own, and a filter on its interface
    stands for port 53.
    """

    def __init__(self, layout: Layout, program: Path) -> None:
        super().__init__(layout, xdp=False)
        self.program = program
        self.floating = [f"10.0.0.{53 + node}" for node in range(NODES)]

    def _join(self, node: int) -> None:
        near, far = self._names(node)
        if node == 0:
            _ip(f"-n {self.clients} link add lan up type bridge")
            _ip(f"-n {self.clients} address add 10.0.0.100/24 dev lan")
            for setting in "arp_ignore=1", "arp_announce=2", "accept_local=1", "rp_filter=0":
                both = (f"net.ipv4.conf.{each}.{setting}" for each in ("all", "default"))
                _ip(f"netns exec {self.servers} sysctl -qw", *both)
        _ip(f"-n {self.servers} link add {near} up type veth peer {far} netns {self.clients}")
        _ip(f"-n {self.clients} link set {far} up master lan")
        _ip(f"-n {self.servers} address add {self.address(node)}/24 dev {near}")
        if node == 0:
            _ip(f"-n {self.servers} route add {HOSTS} via 10.0.0.100")

    def address(self, node: int) -> str:
        return f"10.0.0.{node + 1}"

    def settings(self, node: int, port: str) -> dict[str, str]:
        near = self._names(node)[0]
        rules = f"""table ip port{node} {{
            chain in {{
                type filter hook prerouting priority raw
                iifname {near} udp dport 53 udp dport set {port}
            }}
            chain out {{
                type filter hook postrouting priority raw
                oifname != lo udp sport {port} udp sport set 53
            }}
        }}"""
        _ip(f"netns exec {self.servers} nft", rules)
        return {"dns": f"0.0.0.0:{port}"}

    def arrivals(self, node: int) -> list[int]:
        return []

    def client_side(self) -> None:
        return None

    @contextmanager
    def targets(self, servers: list[Server], urls: list[str]) -> Iterator[list[str]]:
        with TemporaryDirectory() as folder, ExitStack() as keepers:
            hosts = ",".join(map(self.address, range(NODES)))
            words = f"--number 1 --host {hosts} --floating {','.join(self.floating)}".split()
            init = [self.program, "init", "site", "--dir", folder, *words]
            subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
            for node, url in enumerate(urls):
                file = Path(folder, f"site-{node + 1}.keepalived.conf")
                text = file.read_text().replace("eth0", self._names(node)[0])
                file.write_text(text.replace("/8053", "/" + url.rpartition(":")[2]))
                keepalived = f"keepalived -nP -f {file} -p {file}.pid -r {file}.vrrp".split()
                keeper = subprocess.Popen(pinned(self.layout.nodes[node], *keepalived))
                keepers.enter_context(keeper)
                keepers.callback(keeper.terminate)
            await_true("each address to reach its gateway", self._are_home, 60)
            yield [f"{address}:53" for address in self.floating]

    def _are_home(self) -> bool:
        shown = (f"ip -br address show {self._names(node)[0]}".split() for node in range(NODES))
        held = (re.findall(r"(\S+)/32", subprocess.check_output(each, text=True)) for each in shown)
        return list(held) == [[address] for address in self.floating]


def of(options: Namespace, layout: Layout) -> AbstractContextManager[Network]:
    if getattr(options, "floating", False):
        return Floating(layout, options.checkout / "bin/interisland").built()
    if options.veth or options.xdp:
        return Pairs(layout, options.xdp).built()
    return nullcontext(Network())


def configure(config: Path, settings: dict[str, str]) -> None:
    """Writes a network's settings into a gateway's config, in place of its DNS address."""
    lines = "".join(f'{key} = "{value}"\n' for key, value in settings.items())
    config.write_text(re.sub(r"(?m)^dns = .*\n", lines, config.read_text()))


def _ip(words: str, *more: str) -> None:
    done = subprocess.run(["ip", *words.split(), *more], capture_output=True, text=True)
    if done.returncode:
        raise Failure(f"ip {words}: {done.stderr.strip()}")


@contextmanager
def _inside(namespace: str) -> Iterator[None]:
    def enter(descriptor: int) -> None:
        if ctypes.CDLL(None).setns(descriptor, CLONE_NEWNET):
            raise Failure(f"cannot enter or leave the namespace {namespace}")

    with open("/proc/thread-self/ns/net") as before, open(f"/run/netns/{namespace}") as wanted:
        enter(wanted.fileno())
        try:
            yield
        finally:
            enter(before.fileno())


def _raise(namespace: str, interface: str, address: str, cpus: list[int]) -> None:
    _ip(f"-n {namespace} address add {address}/24 dev {interface}")
    _ip(f"-n {namespace} link set {interface} up")
    # A pair queues packets for their receiver only after `ethtool -K INTERFACE tso off gro on`.
    with _inside(namespace), socket.socket() as handle:
        for order in ((ETHTOOL_STSO, 0), (ETHTOOL_SGRO, 1)):
            value = (ctypes.c_uint32 * 2)(*order)
            request = struct.pack("16sP16x", interface.encode(), ctypes.addressof(value))
            fcntl.ioctl(handle, SIOCETHTOOL, request)
    for key, setting in POLLING.items():
        file = f"/sys/class/net/{interface}/{key}"
        _ip(f"netns exec {namespace} sh -c", f"echo {setting} > {file}")
    for queue, thread in enumerate(_threads_of(interface)):
        os.sched_setaffinity(thread, [cpus[queue % len(cpus)]])
        _hasten(thread)


def _hasten(thread: int) -> None:
    """With the shortest slice, it runs as soon as it wakes, unless it has had its share."""
    attributes = struct.pack("IIQiIQQQ", 48, os.SCHED_OTHER, 0, 0, 0, SLICE_NS, 0, 0)
    if ctypes.CDLL(None).syscall(SCHED_SETATTR[os.uname().machine], thread, attributes, 0):
        raise Failure("cannot set the priority of a pair's thread")


def _threads_of(interface: str) -> list[int]:
    found = []
    for entry in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            if Path("/proc", entry, "comm").read_text().startswith(f"napi/{interface}-"):
                found.append(int(entry))
    if not found:
        raise Failure(f"the kernel has no threads for {interface}'s queues")
    return found
