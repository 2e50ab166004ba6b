"""Asks thousands of gateways at once, from one thread, and times each until it has its answer."""

import itertools
import select
import socket
import time
from collections.abc import Callable

from harness import wire
from harness.fleet_hosts import Host, Zone
from harness.machine import Failure

PATIENCE_S = 1800
IN_FLIGHT = 100
SILENCE_S = 0.02
GIVE_UP_S = 3
RECURSION_DESIRED = 0x100

# Who asks, in which zone, and for which of its hosts. None draws a host each time.
Question = tuple[Host, Zone, int | None]


def poll(questions: list[Question], is_done: Callable[[Zone, int], bool]) -> dict[str, float]:
    """Repeats each until its serial will do, and gives the seconds that each island took."""
    start, ids = time.monotonic(), itertools.cycle(range(1 << 16))
    took: dict[str, float] = {}
    left = dict(enumerate(questions))
    # By question, the ID, the host and the time of the query that awaits its reply.
    asked: dict[int, tuple[bytes, int, float]] = {}
    by_id: dict[bytes, int] = {}

    def read(client: socket.socket, most: int, seconds: float) -> None:
        end = time.monotonic() + seconds
        for _ in range(most):
            if not select.select([client], [], [], max(0, end - time.monotonic()))[0]:
                return
            reply, address = client.recvfrom(4096)
            index = by_id.get(reply[:2], -1)
            if index in asked and (asked[index][0], left[index][0].address) == (reply[:2], address):
                at, zone, _ = left[index]
                if is_done(zone, at.hear(zone, asked.pop(index)[1], reply)):
                    took[at.island] = time.monotonic() - start
                    del left[index]

    with socket.socket(type=socket.SOCK_DGRAM) as client:
        while left:
            now = time.monotonic()
            if now - start > PATIENCE_S:
                late = [(at.island, zone.apex) for at, zone, _ in left.values()]
                raise Failure(f"{len(late)} are late, such as {late[:3]}")
            due = [at for at in left if at not in asked or now - asked[at][2] > GIVE_UP_S]
            for first in range(0, len(due), IN_FLIGHT):
                batch = [index for index in due[first : first + IN_FLIGHT] if index in left]
                for index in batch:
                    at, zone, host = left[index]
                    host = zone.any_host() if host is None else host
                    query = wire.question(f"h{host}.{zone.apex}", 1, RECURSION_DESIRED)
                    query_id = next(ids).to_bytes(2)
                    asked[index], by_id[query_id] = (query_id, host, time.monotonic()), index
                    client.sendto(query_id + query[2:], at.address)
                read(client, len(batch), SILENCE_S)
            if left:
                read(client, len(questions) + 1, SILENCE_S + (now - start) / 50)
    return took


def ask(questions: list[Question]) -> None:
    """Until each has an answer or a ticket."""
    poll(questions, lambda _, serial: serial >= 0)


def await_answers(questions: list[Question]) -> dict[str, float]:
    return poll(questions, lambda _, serial: serial > 0)


def await_current(questions: list[Question]) -> dict[str, float]:
    return poll(questions, lambda zone, serial: serial == zone.serial)
