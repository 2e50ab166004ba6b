"""Runs all the clients against a lab, and reads its final state once the faults have ended."""

import math
import multiprocessing
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from checker import lookups, replicas, requesters, streams, transfers, unusual, writers
from checker.site import Site, Web
from checker.workload import CHILD
from harness.machine import Failure

SETTLE_S = 180
FORK = multiprocessing.get_context("fork")


def start(*jobs: Callable[[], None]) -> list:
    processes = [FORK.Process(target=job, daemon=True) for job in jobs]
    for process in processes:
        process.start()
    return processes


def finish(processes: list) -> None:
    for process in processes:
        process.join()
        if process.exitcode:
            raise Failure("a client broke off")


@contextmanager
def recording(site: Site, rate: float) -> Iterator[None]:
    site.record.mkdir()
    events, count = site.events("run"), math.ceil(rate / lookups.RATE_PER_PROCESS)
    events.add(
        "start", at=time.monotonic(), unix=time.time(), nodes=site.nodes, members=site.members
    )

    def ask(index: int) -> None:
        lookups.Asker(site, index, rate / count, rate).run()

    askers = [partial(ask, index) for index in range(count)]
    askers += [partial(streams.run, site)] * site.workload.wide
    askers.append(partial(unusual.run, site))
    asking = start(*askers, partial(writers.run, site), partial(requesters.run, site))
    watching = start(partial(transfers.run, site))
    yield
    site.stop_asking.value = True
    events.add("stop", at=time.monotonic())
    finish(asking)
    deadline = time.monotonic() + SETTLE_S
    while not settled(site) and time.monotonic() < deadline:
        time.sleep(0.5)
    site.stop_watching.value = True
    finish(watching)
    copies = [partial(transfers.read_all, site, node) for node in site.members]
    finish(start(partial(requesters.read_all, site), *copies))
    finish(start(*(partial(replicas.read_all, site, node) for node in site.founders("tharsis"))))


def settled(site: Site) -> bool:
    """Whether all nodes answer, agree on every serial, and have nothing stale or pending."""
    web = Web(site, 2)
    statuses = [web.call(node, "/v1/status")["reply"] for node in site.members]
    if not all(status.get("answering") and not status["tickets_open"] for status in statuses):
        return False
    zones = [zone for status in statuses for zone in status["zones"] if zone["zone"] != CHILD]
    agree = len({(z["zone"], z["serial"]) for z in zones}) == len({z["zone"] for z in zones})
    return agree and not any(zone["stale"] for zone in zones)
