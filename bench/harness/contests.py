"""The measurements that bench/peers makes of each system, all in the same way."""

import re
import subprocess
import time
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import command, day, drain, network, steady
from harness.lab import Lab
from harness.load import ATTEMPTS, Figures, threads_for, workload_options
from harness.machine import Failure, Layout, await_true, pinned
from harness.peer import PEERS, Peers
from harness.primary import Primary
from harness.workload import Workload, records

OURS = "interisland"
SOCKETS = "sockets"
SYSTEMS = OURS, SOCKETS, *PEERS
UPDATES = 1_000_000
UPDATES_OUTSTANDING = 1000


def _layout(options: Namespace) -> Layout:
    return Layout.of(options.cpus, options.cores, options.threads or steady.THREADS)


def _resolved(system: str, options: Namespace) -> tuple[str, Namespace]:
    """The system `sockets` is ours on the same network as the others, but without AF_XDP."""
    if system != SOCKETS:
        return system, options
    return OURS, Namespace(**vars(options) | {"xdp": False, "veth": options.veth or options.xdp})


@contextmanager
def _island(
    system: str, options: Namespace, workload: Workload, home: Path, at_origin: bool = False
) -> Iterator[Lab | Peers]:
    """The island that is measured gets the nodes' processors."""
    layout = _layout(options)
    with network.of(options, layout) as wires:
        island: Lab | Peers
        if system == OURS:
            swapped = Layout(layout.origin, layout.load, layout.nodes, layout.rest)
            island = Lab(options, workload, swapped if at_origin else layout, home, network=wires)
        else:
            island = Peers(system, workload, layout.nodes, home, network=wires)
        with island:
            yield island


def lookups(system: str, options: Namespace, workload: Workload) -> Figures:
    """Saturates three servers in a closed loop, then kills one and starts it again."""
    system, options = _resolved(system, options)
    figures: Figures = {}
    with command.folder(options) as home, _island(system, options, workload, home) as island:
        servers = island.servers()
        for traffic in ("zipf", "uniform"):
            asked = workload_options(workload, traffic == "uniform", misses=False)
            asked |= {"edns": options.edns, "allow_unstated": system != OURS}
            asked["spin"] = _layout(options).may_spin(1)
            seen = steady.measure(
                servers, _layout(options).load, 0, options.seconds, asked, network=island.network
            )
            figures[f"{traffic}_per_s"] = seen["answered_per_s"]
            figures[f"{traffic}_per_core_s"] = round(1e6 / seen["cpu_us"])
        figures["resident_mib"] = max(server.resident_mib() for server in servers)
        servers[0].kill()
        server = island.restart(servers[0])
        await_true(f"{server.name} to answer", server.serial, 600)
        return figures | {"restart_s": round(server.age_seconds(), 2)}


def one_day(
    system: str, options: Namespace, workload: Workload, rate: int, turn: day.Turn = day.Turn()
) -> Figures:
    """The system may also be the folder of another checkout."""
    if system not in SYSTEMS:
        options = Namespace(**vars(options) | {"checkout": Path(system)})
        system = OURS if (options.checkout / "docs/guide/af-xdp.md").exists() else SOCKETS
    system, options = _resolved(system, options)
    with command.folder(options) as home:
        if system == OURS:
            return day.run(options, workload, rate, home, turn)
        return _peer_day(system, options, workload, rate, home)


def _peer_day(kind: str, options: Namespace, workload: Workload, rate: int, home: Path) -> Figures:
    """The backlog comes at loopback speed. Peers promise no order of serials, so none is asked."""
    threads = options.threads or threads_for(rate)
    layout = Layout.of(options.cpus, options.cores, threads)
    with (
        network.of(options, layout) as wires,
        Primary(workload) as primary,
        Peers(kind, workload, layout.nodes, home, primary.port, wires) as peers,
        wires.load(
            layout.load,
            **workload_options(workload, options.uniform),
            target=[server.dns for server in peers.servers()],
            rate=rate,
            threads=threads,
            spin=layout.may_spin(threads),
            attempts=1 if options.no_retry else ATTEMPTS,
            edns=options.edns,
            allow_unstated=True,
            miss_sources=workload.hosts,
        ) as load,
    ):
        load.start()
        seen = drain.watch(
            load,
            peers.servers(),
            workload,
            load.started + drain.FIRST_LIGHT_S,
            victim=lambda: None if options.kill == "none" else peers.servers()[0],
            stalled=lambda: load.elapsed() > 300 * max(1, workload.scale),
            release=lambda: primary.release(peers.servers()),
            client_side=wires.client_side(),
        )
    (home / "timeline.tsv").write_text(seen.tally.timeline())
    faults = {
        "a wrong answer": seen.figures["wrong_answers"],
        "late": not seen.figures["on_time"] or not seen.catch_up_s,
    }
    found = [fault for fault, happened in faults.items() if happened]
    return seen.figures | {
        "rate": rate,
        "on_time": not faults["late"],
        "faults": found,
        "passed": not found,
    }


def catch_up(system: str, options: Namespace, workload: Workload) -> Figures:
    """The backlog on an unthrottled link at the given rate of lookups, with no node killed."""
    calm = Namespace(**vars(options) | {"link_rate": 0, "kill": "none"})
    result = one_day(system, calm, workload, options.rate)
    if set(result["faults"]) - {"late", day.LATE}:
        raise Failure(f"{system}: {result['faults']}")
    return {f"drain_{key}": result[key] for key in ("catch_up_s", "peak_mib", "p99_ms", "p999_ms")}


def worst_day(system: str, options: Namespace, workload: Workload) -> Figures:
    near = dict(zip(options.systems, options.near)).get(system)
    result = command.highest_passing(
        near or options.rate,
        lambda rate: one_day(system, options, workload, rate),
        command.SEARCH_PRECISION if near else 2,
    )
    return {"worst_day_per_s": result["rate"] if result["passed"] else 0}


def updates(system: str, options: Namespace, workload: Workload) -> Figures:
    """RFC 2136 updates that each add one address. NSD takes none; Knot runs alone, unsigned."""
    if system == "nsd":
        return {}
    system, options = _resolved(system, Namespace(**vars(options) | {"xdp": False, "veth": False}))

    def lines() -> Iterator[str]:
        fields = map(str.split, records(workload.earth))
        hosts = list({each[0]: each[1] for each in fields if each[3] == "A"}.items())
        for number in range(UPDATES):
            name, ttl = hosts[number * 7919 % len(hosts)]
            address = ".".join(map(str, number.to_bytes(3, "big")))
            yield f"earth.\nadd {name} {ttl} A 10.{address}\nsend"

    file = workload.derived_text("updates.txt", lines)
    with command.folder(options) as home, _island(system, options, workload, home, True) as island:
        server, key = island.servers()[0], []
        if isinstance(island, Lab):
            server, key = island.with_role("leader", "earth"), ["-y", island.endpoints["tsig"]]
        host, port = server.dns.split(":")
        words = ["dnsperf", "-u", "-s", host, "-p", port, "-d", file, "-n", 1, "-c", 100, *key]
        words += ["-l", options.seconds, "-q", UPDATES_OUTSTANDING]
        began = time.monotonic()
        text = subprocess.check_output(pinned(_layout(options).load, *words), text=True)
        seconds, serials = time.monotonic() - began, server.serial() - workload.first_serial
    saved = re.search(r"NOERROR (\d+)", text)
    return {
        "updates_per_s": round(int(saved[1]) / seconds) if saved else 0,
        "update_serials_per_s": round(serials / seconds, 1),
    }


ALL = {"lookups": lookups, "catch-up": catch_up, "updates": updates, "worst-day": worst_day}
